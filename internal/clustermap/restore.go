package clustermap

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// ForRestore returns the first version of a restored cluster's map, in a later epoch, with the revocations of all the other copies.
// It has their highest level, so an upgrade that is not finalised stays so. Only the base level rises, since it has no restores.
// Every node is a new generation at its old address, and no job is under way. The caller adds the restore, and any new addresses.
func (m *Map) ForRestore(epoch uint64, now time.Time, others ...*Map) (*Map, error) {
	next, err := m.Refound(m.Nodes, now, others...)
	if err != nil {
		return nil, err
	}
	next.Version = FirstVersion(max(epoch, next.Epoch()))
	next.FoundedFrom = next.Version - 1 // so that its roll shuts out every earlier validator

	t, inService := &next.Topology, m.InService()
	maps.DeleteFunc(next.Nodes, func(n protocol.Node, _ Endpoint) bool {
		return !slices.Contains(inService, n) || n.Role == protocol.Shard && !slices.Contains(t.Goal.Shards, n.Group)
	})
	dropGone := func(role protocol.Role, groups *[]uint16, nextNumber *uint16) {
		*groups = slices.DeleteFunc(*groups, func(group uint16) bool {
			*nextNumber = max(*nextNumber, group+1)
			return next.Nodes[protocol.Node{Role: role, Group: group}] == Endpoint{}
		})
	}
	dropGone(protocol.Shard, &t.Shards, &next.NextShard)
	dropGone(protocol.Validator, &t.Validators, &next.NextValidator)
	dropGone(protocol.Checker, &t.Checkers, &next.NextChecker)
	for node, endpoint := range next.Nodes {
		endpoint.Generation = next.Version
		next.Nodes[node] = endpoint
	}
	next.Backups = nil // the new ledger needs new stores
	next.Jobs, t.Level = nil, max(t.Level, release.Stamps, release.Oldest)
	for _, other := range others {
		t.Level = max(t.Level, other.Topology.Level)
	}
	t.Goal.Number, t.Goal.Coordinators = next.Version, len(t.Coordinators)
	t.Retention = protocol.Retention{} // the last copy may lack a longer one
	return next, next.Check()
}
