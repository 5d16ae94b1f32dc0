package wan

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A Party is a set of nodes and callers. A caller is seen as a node with the
// role of provider, at its own site.
type Party func(protocol.Node) bool

func caller(site protocol.Site) protocol.Node {
	return protocol.Node{Role: protocol.Provider, Site: site}
}

// Nodes is the party of just these nodes.
func Nodes(nodes ...protocol.Node) Party {
	return func(n protocol.Node) bool { return slices.Contains(nodes, n) }
}

// Sites is the party of every node at these sites. It leaves out the callers
// there: a provider outlives the data centre next door, and turns to another.
func Sites(sites ...protocol.Site) Party {
	return func(n protocol.Node) bool { return n != caller(n.Site) && slices.Contains(sites, n.Site) }
}

// Callers is the party of the callers at every site.
func Callers(n protocol.Node) bool { return n == caller(n.Site) }

// Others is the party of all nodes and callers that are not in p.
func (p Party) Others() Party { return func(n protocol.Node) bool { return !p(n) } }

// Elsewhere is the party of the nodes and callers at every site but one.
func Elsewhere(site protocol.Site) Party {
	return func(n protocol.Node) bool { return n.Site != site }
}
