package node

import (
	"context"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// A place says which of a node's hosts a process is. There are two while the node moves. A replica's new
// host runs at once, beside the old one. A validator's or a checker's waits, since it has no state to fetch.
type place struct {
	node       protocol.Node
	generation uint64
}

func (n *node) place() place { return place{n.Self, n.credential.Generation} }

// inService reports whether this is the host at which the map has the node.
func (p place) inService(m *clustermap.Map) bool { return m.Nodes[p.node].Generation == p.generation }

// isNew reports whether this host came after the one in service. One that the map has replaced or removed did not.
func (p place) isNew(m *clustermap.Map) bool {
	at, listed := m.Nodes[p.node]
	return listed && p.generation > at.Generation
}

// swapping reports whether the map wants the node's new host to take the old one's vote.
func (p place) swapping(m *clustermap.Map) bool { return m.Swaps(p.node) }

// reserve makes sure that a validator which must wait for its place could start, and holds its ports until [node.awaitPlace] returns.
// It comes before the admin port opens. The map takes an answer there as leave to retire the old validator, which cannot be undone.
func (n *node) reserve(at clustermap.Endpoint) error {
	if !n.waits() {
		return nil
	}
	if _, err := n.Cluster.CoinKeys(n.Self); err != nil {
		return err
	}
	for _, port := range at.Ports() {
		if port == at.AdminPort {
			continue
		}
		l, err := at.Listen(port)
		if err != nil {
			return err
		}
		n.reserved = append(n.reserved, l)
	}
	return nil
}

// release frees the ports that [node.reserve] holds.
func (n *node) release() {
	for _, l := range n.reserved {
		l.Close()
	}
}

// waits reports whether the process is a validator's or a checker's new host, which the map has yet to put in service.
func (n *node) waits() bool {
	return n.Self.Role.HasCoinKey() && !n.place().inService(n.Cluster.Map())
}

// awaitPlace returns once the process may start.
func (n *node) awaitPlace(ctx context.Context) error {
	for n.waits() {
		select {
		case <-n.mapChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
