package world

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Links is a set of one-way links, given by a test of their two ends.
type Links func(from, to protocol.Node) bool

// From is the links that lead from the nodes to any other node.
func From(nodes ...protocol.Node) Links {
	return func(from, to protocol.Node) bool { return slices.Contains(nodes, from) && !slices.Contains(nodes, to) }
}

// To is the links that lead to the nodes from any other node.
func To(nodes ...protocol.Node) Links { return From(nodes...).Reversed() }

// FromSite is the links that lead from a site to the other sites.
func FromSite(site protocol.Site) Links {
	return func(from, to protocol.Node) bool { return from.Site == site && to.Site != site }
}

// Reversed is the links that lead the other way.
func (l Links) Reversed() Links { return func(from, to protocol.Node) bool { return l(to, from) } }

// BothWays is the links and their reverses.
func (l Links) BothWays() Links {
	return func(from, to protocol.Node) bool { return l(from, to) || l(to, from) }
}

// Towards is those of the links that end at one of the sites.
func (l Links) Towards(sites ...protocol.Site) Links {
	return func(from, to protocol.Node) bool { return l(from, to) && slices.Contains(sites, to.Site) }
}

// Periodically is the links during the first part of every period from now on, and no link
// during the rest.
func (w *World) Periodically(links Links, part, period time.Duration) Links {
	began := w.now
	return func(from, to protocol.Node) bool { return (w.now-began)%period < part && links(from, to) }
}

// An impairment delays the frames on some links, and loses those over a size.
type impairment struct {
	links    Links
	delay    time.Duration
	maxBytes int
}

func (n *Network) impair(i *impairment) (heal func()) {
	n.impairments = append(n.impairments, i)
	return func() {
		n.impairments = slices.DeleteFunc(n.impairments, func(other *impairment) bool { return other == i })
	}
}

// Cut loses every frame that is sent over the links, until heal is called.
func (n *Network) Cut(links Links) (heal func()) { return n.DropLarge(links, -1) }

// Isolate cuts the nodes off from all others, both ways, until heal is called.
func (n *Network) Isolate(nodes ...protocol.Node) (heal func()) {
	return n.Cut(From(nodes...).BothWays())
}

// DropLarge loses the frames of more than maxBytes that are sent over the links, until heal is called.
func (n *Network) DropLarge(links Links, maxBytes int) (heal func()) {
	return n.impair(&impairment{links: links, maxBytes: maxBytes})
}

// Delay makes every frame that is sent over the links take longer, until heal is called.
func (n *Network) Delay(links Links, by time.Duration) (heal func()) {
	return n.impair(&impairment{links: links, delay: by, maxBytes: math.MaxInt})
}
