package world

import (
	"cmp"
	"slices"
)

// Clone returns a second machine with the host's name and credentials, which is down and has an empty disk.
// Its peers take it for the host. Their frames reach it only through [Network.Divert].
func (h *Host) Clone(boot Boot) *Host {
	named := h.world.byName[h.Node]
	clone := h.world.Add(h.Node, boot)
	h.world.byName[h.Node], clone.original, clone.Disk.identity = named, h, h.Disk.identity
	return clone
}

// passesFor returns the host that others take this one for.
func (h *Host) passesFor() *Host { return cmp.Or(h.original, h) }

// SwapDisks kills the processes of two hosts, and gives each the other's disk and anchors.
func (h *Host) SwapDisks(other *Host) {
	h.Kill()
	other.Kill()
	a, b := h.Disk, other.Disk
	h.Disk, other.Disk = b, a
	a.powerLost, b.powerLost, a.Saved, b.Saved = b.powerLost, a.powerLost, b.Saved, a.Saved
	a.identity = max(a.identity, b.identity)
	b.identity = a.identity
}

// A Route returns the host that a frame for some host really reaches, or nil if it is lost.
type Route func(from, to *Host) *Host

// Divert applies a route to every frame that is sent, until undo is called.
func (n *Network) Divert(route Route) (undo func()) {
	n.routes = append(n.routes, &route)
	return func() { n.routes = slices.DeleteFunc(n.routes, func(other *Route) bool { return other == &route }) }
}

func (n *Network) route(from, to *Host) *Host {
	for _, route := range n.routes {
		if to != nil {
			to = (*route)(from, to)
		}
	}
	return to
}
