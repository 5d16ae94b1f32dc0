package clustermap

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The facts in a command are the word of the map's leader alone. With false ones, a version could remove a shard that
// holds coins, or retire or revoke a group's majority, and neither can be undone. So before a replica signs a version
// that takes a replica from a coordinator or a shard, it asks that group itself. It asks the holders of a new coin key too.
//
// A version that fails this is never signed, and neither is any after it. The nodes go on with the
// last one that was, and the operator founds the map again from that.

// A Reduction is the coordinators and shards from which a version takes replicas.
type Reduction struct {
	next, held *Map
	groups     []protocol.Node // each by its member at the first site
}

// Reduces returns what m takes away, for a signer whose own copy is held.
func (m *Map) Reduces(held *Map) Reduction {
	r := Reduction{next: m, held: held}
	if held.Version == 0 { // it has only the cluster file, which may be years old
		return r
	}
	for _, node := range held.InService() {
		generation := held.Nodes[node].Generation
		holdsMoney := node.Role == protocol.Coordinator || node.Role == protocol.Shard
		if holdsMoney && held.Knows(node, generation) && !m.Knows(node, generation) {
			r.groups = append(r.groups, node.At(0))
		}
	}
	r.groups = slices.Compact(r.groups)
	return r
}

// Witnesses returns the replicas to ask. They are those that each group keeps, all those of a shard
// that is removed, and then the coordinators too.
func (r Reduction) Witnesses() map[protocol.Node]Endpoint {
	ask := map[protocol.Node]Endpoint{}
	if r.addsCoinKey() {
		for _, node := range r.held.CoinKeyHolders() {
			ask[node] = r.held.Nodes[node]
		}
	}
	for _, first := range r.groups {
		for _, node := range groupOf(first.Role, first.Group) {
			switch endpoint, kept := r.next.Nodes[node]; {
			case !kept:
				ask[node] = r.held.Nodes[node]
				for _, coordinator := range r.held.Topology.Nodes(protocol.Coordinator) {
					ask[coordinator] = r.held.Nodes[coordinator]
				}
			case r.next.Knows(node, endpoint.Generation):
				ask[node] = endpoint
			}
		}
	}
	return ask
}

// Check returns an error unless the witnesses' reports bear the version out. A majority
// of each group must vote, or must be empty if the group is removed. The coordinators must have finished with such a shard.
func (r Reduction) Check(reports []health.Report) error {
	m := r.next
	for _, first := range r.groups {
		_, kept := m.Nodes[first]
		voters := 0
		for _, report := range reports {
			if report.Node.At(0) == first && report.Replica != nil && report.Replica.Votes() {
				voters++
			}
		}
		switch name := health.GroupName(first); {
		case kept && voters < protocol.Majority:
			return fmt.Errorf("version %d would leave %s only %d replicas that say they vote", m.Version, name, voters)
		case kept:
		case !saysEmpty(first, reports):
			return fmt.Errorf("version %d removes %s, which has no majority to say that it is empty", m.Version, name)
		case slices.Contains(r.held.Topology.Goal.Shards, first.Group) || r.held.followGoal(reports) != "":
			return fmt.Errorf("version %d removes %s, and the coordinators do not say that they have finished with it", m.Version, name)
		}
	}
	return r.checkCoinKey(reports)
}

// LateWitnesses is [Reduction.Witnesses] for [Reduction.CheckLate], which needs the other shards too, and any later holders of the coin key.
func (r Reduction) LateWitnesses() map[protocol.Node]Endpoint {
	ask := r.Witnesses()
	for _, node := range r.next.Topology.Nodes(protocol.Shard, protocol.Validator, protocol.Checker) {
		if at := r.next.Nodes[node]; r.next.Knows(node, at.Generation) {
			ask[node] = at
		}
	}
	return ask
}

// CheckLate is [Reduction.Check] for a version that may have taken effect long ago, so that the shards which it removes are gone.
// If those are silent, it needs that of the others' leaders, that they own every range.
func (r Reduction) CheckLate(reports []health.Report) error {
	m, all := r.next, len(r.groups)
	r.groups = slices.DeleteFunc(slices.Clone(r.groups), func(first protocol.Node) bool {
		answering := slices.DeleteFunc(slices.Clone(reports), func(report health.Report) bool { return report.Node.At(0) != first })
		return m.Nodes[first] == Endpoint{} && len(answering) < protocol.Majority
	})
	owned := 0
	for _, group := range m.Topology.Shards {
		if leader := leaderOf(protocol.Node{Role: protocol.Shard, Group: group}, reports); leader != nil && leader.Shard != nil {
			owned += leader.Shard.Ranges
		}
	}
	if len(r.groups) < all && owned != m.Ranges {
		return fmt.Errorf("version %d removes a shard, and the leaders of the others say that they own %d of %d ranges", m.Version, owned, m.Ranges)
	}
	return r.Check(reports)
}
