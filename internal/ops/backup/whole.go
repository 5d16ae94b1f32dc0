package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
)

// This file has the one rule for what a store may claim. It has all payments up to a moment only if every group that has
// worked since the base has a log, which leads without a break from its checkpoint or founding to that moment or to its removal.

// WholeUpTo returns the moment up to which a restore from the source has all payments. It is zero if the source lacks anything.
func (s *Source) WholeUpTo() time.Time {
	if s.Lacks != "" || s.Newest.CurrentAt.IsZero() {
		return time.Time{}
	}
	return s.Newest.CurrentAt.Add(min(s.Newest.SitesLead, 0)) // or a fast clock would have claims begin too late
}

// Err says what the source lacks, if anything.
func (s *Source) Err() error {
	if s.Lacks == "" {
		return nil
	}
	return fmt.Errorf("the store has a gap since base %d: %s", s.Base.Number, s.Lacks)
}

func (s *Source) lack(what string) { s.Lacks = cmp.Or(s.Lacks, what) }

// takeWord notes what the backup knew of the logs when it wrote a record.
func (s *Source) takeWord(record Record, logs map[Group]*StoredLog) {
	if record.Base.Number >= s.Base.Number { // or else the gap is one that this base has closed
		s.lack(record.Gap)
	}
	for group, l := range logs {
		if s.lack(l.breach()); record.Logs[group].Ended && s.Lacks == "" {
			l.Complete = true
		}
	}
}

func (l *StoredLog) breach() string {
	if l.Ended == "" {
		return ""
	}
	return fmt.Sprintf("the log of %s ends at entry %d, since %s", l.Group, l.Last.Index, l.Ended)
}

// addUnseen gives an empty log to each shard that the maps show to have come and gone, and of which the index says nothing.
func (s *Source) addUnseen(ctx context.Context, r Reader, logs map[Group]*StoredLog) error {
	from, fromErr := r.mapAtBase(ctx, s.Base)
	to, toErr := r.storedMap(ctx, s.Newest.Setup)
	if err := cmp.Or(toErr, fromErr); isDamage(err) {
		s.lack(fmt.Sprint("it cannot be told which shards have worked, since ", err))
		return nil
	} else if err != nil {
		return err
	}
	for _, group := range RemovedBetween(from, to) {
		if logs[group] == nil {
			logs[group] = r.NewLog(group, nil)
			logs[group].Ended = "the shard was added and removed while the backup was away"
			s.lack(logs[group].breach())
		}
	}
	return nil
}

// Owners gathers the shards that have owned coins since a base's audit, by the coordinators' logs.
// A backup of 1bac1a95, or beside nodes of that release, could stay on a map that the cluster had left behind, and so miss a shard's whole life.
type Owners map[Group]bool

// Follow is called after each entry of a coordinator's log. Only the group that numbers audits knows just when the base's was.
func (o Owners) Follow(group Group, c coordinator.Replay, audit uint64) {
	if group.Number == protocol.AuditGroup && c.Audits() >= audit {
		o.Add(c)
	}
}

// Add notes those that own coins where a coordinator's log now stands.
func (o Owners) Add(c coordinator.Replay) {
	for _, number := range c.Shards() {
		o[Group{protocol.Shard, number}] = true
	}
}

// Sorted lists them.
func (o Owners) Sorted() []Group { return slices.SortedFunc(maps.Keys(o), Group.Compare) }

// storedMap checks no signature of the map's, since a signed record names it by its sum.
func (r Reader) storedMap(ctx context.Context, setup Setup) (*clustermap.Map, error) {
	text, err := r.object(ctx, setup.Map)
	if err != nil {
		return nil, err
	}
	var signed struct{ Map json.RawMessage }
	if err := json.Unmarshal(text, &signed); err != nil {
		return nil, &Damage{setup.Map.String(), "it is not a copy of the map"}
	}
	return clustermap.Decode(signed.Map)
}

// mapAtBase returns the version with which a base began.
func (r Reader) mapAtBase(ctx context.Context, base BaseRef) (*clustermap.Map, error) {
	record, err := r.record(ctx, base.Number)
	if err != nil {
		return nil, err
	}
	return r.storedMap(ctx, record.Setup)
}

// RemovedBetween lists the shards that have left the map after one version and by another, unless they are known never to have worked.
func RemovedBetween(from, to *clustermap.Map) (groups []Group) {
	for number := range to.NextShard {
		if group := (Group{protocol.Shard, number}); hasLeft(group, to) && !hasLeft(group, from) && !neverWorked(group, to) {
			groups = append(groups, group)
		}
	}
	return groups
}

func hasLeft(shard Group, m *clustermap.Map) bool {
	_, listed := m.Nodes[shard.at(0)]
	return !listed && shard.Number < m.NextShard
}

// neverWorked reports whether the map remembers that a shard which has left was called off before any coordinator knew of it.
func neverWorked(shard Group, m *clustermap.Map) bool {
	for _, job := range slices.Backward(m.Jobs) {
		if slices.Contains(job.Nodes, shard.at(0)) {
			return job.CalledOff && job.Announced == 0
		}
	}
	return false
}
