package clustermap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A founding that fails may leave its first version at a few nodes, while the old map or a rival carries on at the rest.
// So a node takes a later epoch only if that undoes nothing ([Succession]), and the next founding joins all the copies that it finds.

// A Succession is one version in the place of another, from which it need not follow.
type Succession struct{ Old, New *Map }

// Check returns an error if the new version lacks an operator's command, a revocation or some work that the old one has.
// It goes only by what grows from one version to the next, so no version undoes one from which it follows.
func (s Succession) Check() error {
	if lost := s.LostRevocations(); len(lost) > 0 {
		return fmt.Errorf("version %d lacks the revocation of %s", s.New.Version, lost[0])
	}
	if lastChange(s.New.Changes) < lastChange(s.Old.Changes) {
		return fmt.Errorf("version %d lacks the change that made version %d", s.New.Version, lastChange(s.Old.Changes))
	}
	return s.checkWork()
}

// Losses names what the new version lacks of those things that must never be taken back.
func (s Succession) Losses() (losses []string) {
	for _, serial := range s.LostRevocations() {
		if holder, known := s.New.Holder(serial); known {
			serial = fmt.Sprintf("%s %q (serial %s)", holder.Role, holder.Name, serial)
		}
		losses = append(losses, "the revocation of "+serial)
	}
	old, kept := s.Old.Topology, s.New.Topology
	if !kept.CoinKeys.Covers(old.CoinKeys) {
		losses = append(losses, fmt.Sprintf("version %d of the coin key", len(old.CoinKeys)))
	}
	if kept.Level < old.Level {
		losses = append(losses, fmt.Sprintf("the rise to level %d", old.Level))
	}
	if old.Stamped && !kept.Stamped {
		losses = append(losses, "the need for stamps")
	}
	return losses
}

// checkWork returns an error if the new version lacks what a job has done to the groups in the old one.
func (s Succession) checkWork() error {
	m, other := s.New, s.Old
	if m.Topology.Level < other.Topology.Level {
		return fmt.Errorf("version %d lacks the rise to level %d", m.Version, other.Topology.Level)
	}
	if !m.Topology.CoinKeys.Covers(other.Topology.CoinKeys) {
		return fmt.Errorf("version %d lacks a coin key that is in use", m.Version)
	}
	if other.Topology.Stamped && !m.Topology.Stamped {
		return fmt.Errorf("version %d lacks the need for stamps", m.Version)
	}
	if ours, theirs := m.Topology.Restores, other.Topology.Restores; !slices.Equal(ours[:min(len(ours), len(theirs))], theirs) {
		return fmt.Errorf("version %d is not of the ledger that the last restore built", m.Version)
	}
	dropped := func(shard uint16) bool { return shard >= m.NextShard && !slices.Contains(m.Topology.Shards, shard) }
	if slices.ContainsFunc(other.Topology.Shards, dropped) || m.NextShard < other.NextShard ||
		len(m.Topology.Coordinators) < len(other.Topology.Coordinators) || m.Topology.Goal.Number < other.Topology.Goal.Number {
		return fmt.Errorf("version %d lacks a change to the shards or the coordinators", m.Version)
	}
	for _, node := range m.AllNodes() {
		if node.Role != protocol.Map && m.Nodes[node].Generation < other.Nodes[node].Generation {
			return fmt.Errorf("version %d brings back an earlier generation of %s", m.Version, node)
		}
		if wasRemoved(node, other) {
			return fmt.Errorf("version %d brings back %s, which was removed", m.Version, node)
		}
	}
	return nil
}

// wasRemoved reports whether m lacks a node whose group's number will never be given out again.
func wasRemoved(node protocol.Node, m *Map) bool {
	_, has := m.Nodes[node]
	return !has && node.Group < map[protocol.Role]uint16{protocol.Shard: m.NextShard, protocol.Validator: m.NextValidator, protocol.Checker: m.NextChecker}[node.Role]
}

// RevokesAllOf reports whether m has each of another version's revocations.
func (m *Map) RevokesAllOf(other *Map) bool {
	return len(Succession{Old: other, New: m}.LostRevocations()) == 0
}

// LostRevocations returns the serials that only the old version revokes.
func (s Succession) LostRevocations() []string {
	has := map[string]bool{}
	for _, serial := range s.New.Revoked {
		has[serial] = true
	}
	return slices.DeleteFunc(slices.Clone(s.Old.Revoked), func(serial string) bool { return has[serial] })
}

// lastChange returns the version that an operator's latest command made.
func lastChange(changes []Change) uint64 {
	if len(changes) == 0 {
		return 0
	}
	return changes[len(changes)-1].Version
}

// Furthest returns the copy from which to found the map again. That is the highest version,
// unless its epoch has made no other, and a lower one has gone further.
func Furthest(copies []*Map) *Map {
	copies = slices.Clone(copies)
	slices.SortStableFunc(copies, func(a, b *Map) int { return cmp.Compare(b.Version, a.Version) })
	best := copies[0]
	for _, m := range copies[1:] {
		further := lastChange(m.Changes) > lastChange(best.Changes) || Succession{Old: m, New: best}.checkWork() != nil
		if best.IsFirst() && further && (Succession{Old: best, New: m}).checkWork() == nil {
			best = m
		}
	}
	return best
}

// Refound returns the first version of an epoch after those of m and of any other copies, which has five new replicas of the map.
// It has the others' revocations too, and all else stays as it is in m. So it may still undo another's work.
func (m *Map) Refound(replicas map[protocol.Node]Endpoint, now time.Time, others ...*Map) (*Map, error) {
	next, epoch := m.Next(), m.Epoch()
	for _, other := range others {
		epoch = max(epoch, other.Epoch())
		for _, serial := range (Succession{Old: other, New: next}).LostRevocations() {
			// Replicas that an epoch has replaced may be a thief's, and must not be able to shut a group's majority out.
			if _, _, ofANode := protocol.HolderOf(serial); !ofANode || other.Epoch() >= m.Epoch() {
				next.Revoked = append(next.Revoked, serial)
			}
		}
		if last := lastChange(other.Changes); last > lastChange(next.Changes) && EpochOf(last) <= other.Epoch() {
			next.Changes = lastOf(append(next.Changes, Change{"joined", last}), maxChanges)
			next.keepAsLongAs(other)
			next.takeIssuerOf(other)
		}
	}
	for name, provider := range next.Providers {
		provider.Serials = slices.DeleteFunc(provider.Serials, func(s string) bool { return slices.Contains(next.Revoked[len(m.Revoked):], s) })
		next.Providers[name] = provider
	}
	next.Version, next.Ancestors, next.MadeAt = FirstVersion(epoch+1), nil, now.UTC()
	next.FoundedFrom = cmp.Or(m.FoundedFrom, m.Version)
	for _, job := range next.UnderWay() {
		maps.DeleteFunc(job.To, func(n protocol.Node, _ Endpoint) bool { return n.Role == protocol.Map })
	}
	for _, node := range groupOf(protocol.Map, 0) {
		endpoint := replicas[node]
		endpoint.Generation = next.Version
		next.Nodes[node] = endpoint
	}
	return next, next.Check()
}
