package shard

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

// This file has what a restore needs of a shard: what its log says of each batch, and the checkpoint of a new shard.

// A Part is what a shard's log says of one batch.
type Part struct {
	Coordinator uint16
	Batch       protocol.BatchID
	// Shares are those of its first Prepare, whatever the votes were. One that was resolved before the checkpoint is empty.
	// There are none if no share can be outside the cut.
	Shares  []protocol.Share
	Fates   []Fate // one for each share, and none if the vote was "never"
	Doubted bool   // see [Follower.Doubts]
}

// A Fate is what became of one share.
type Fate struct {
	Stands  bool // the vote was yes, and nothing has undone it
	Kept    bool // a Resolve has confirmed it, whatever the vote of this release
	Outside bool // of the audit's cut

	resolved bool
}

// A Follower is a replay that notes what becomes of each batch.
type Follower struct {
	Replay
	// Doubts marks the parts that are prepared from now on.
	Doubts bool

	audit        uint64
	open, closed []*Part
	byBatch      map[batchName]*Part
	placesBefore []protocol.Forward
}

// Follow starts with the batches that are open, whose shares are in the checkpoint and not in the log after it.
func (r Replay) Follow(audit uint64) *Follower {
	f := &Follower{Replay: r, audit: audit, byBatch: map[batchName]*Part{}, placesBefore: slices.Clone(r.ranges.places)}
	for coordinator, g := range r.groups {
		for _, b := range g.batches {
			f.add(uint16(coordinator), b, b.unresolvedPart().Shares())
		}
	}
	return f
}

func (f *Follower) add(coordinator uint16, b *batch, shares []protocol.Share) {
	p := &Part{Coordinator: coordinator, Batch: b.Batch, Shares: shares, Fates: make([]Fate, b.votes.Len()), Doubted: f.Doubts}
	for i, vote := range b.votes.Votes() {
		p.Fates[i] = Fate{Stands: vote == protocol.Yes, Outside: b.number >= f.audit, resolved: shares[i].Len() == 0}
	}
	f.open, f.byBatch[batchName{coordinator, b.Batch}] = append(f.open, p), p
}

// Apply takes the next entry.
func (f *Follower) Apply(encoded []byte) {
	var e entry
	if witness.Decode(encoded, e.code) != nil || e.request.Level < f.record.Level() || e.check(&f.ranges) != nil {
		e = entry{} // as the shard will refuse it
	}
	f.Replay.Apply(encoded)
	for _, l := range e.orders {
		for _, resolve := range l.orders.Resolves {
			if p := f.byBatch[batchName{l.from.Group, resolve.Batch}]; p != nil {
				p.resolve(resolve.Runs, f.audit)
			}
		}
		g := f.group(l.from.Group)
		for _, prepare := range l.orders.Prepares {
			if at, voted := g.find(prepare.Batch); voted && f.byBatch[batchName{l.from.Group, prepare.Batch}] == nil {
				f.add(l.from.Group, g.batches[at], prepare.Shares())
			}
		}
	}
	f.open = slices.DeleteFunc(f.open, func(p *Part) bool {
		if _, open := f.group(p.Coordinator).find(p.Batch); open {
			return false
		}
		p.close()
		f.closed = append(f.closed, p)
		delete(f.byBatch, batchName{p.Coordinator, p.Batch})
		return true
	})
}

func (p *Part) resolve(runs []protocol.Run, audit uint64) {
	for _, r := range runs {
		for i := int(r.From); i < min(int(r.To), len(p.Fates)); i++ {
			if fate := &p.Fates[i]; !fate.resolved {
				*fate = Fate{Stands: r.Keep, Kept: r.Keep, Outside: fate.Outside || r.Keep && r.Number >= audit, resolved: true}
			}
		}
	}
}

// close undoes what is not resolved, as a horizon does.
func (p *Part) close() {
	outside := false
	for i := range p.Fates {
		fate := &p.Fates[i]
		fate.Stands, outside = fate.Stands && fate.resolved, outside || fate.Outside
	}
	if !outside {
		p.Shares = nil
	}
}

// TakeClosed returns the parts that have been closed since the last call. They change no more.
func (f *Follower) TakeClosed() (closed []*Part) {
	closed, f.closed = f.closed, nil
	return closed
}

// Unclosed returns the rest, for when the log has ended.
func (f *Follower) Unclosed() []*Part { return f.open }

// Level returns the highest that the log has reached.
func (f *Follower) Level() release.Level { return f.record.Level() }

// Horizons returns each coordinator's.
func (f *Follower) Horizons() []protocol.Horizon {
	horizons := make([]protocol.Horizon, len(f.groups))
	for i := range horizons {
		horizons[i] = f.groups[i].horizon
	}
	return horizons
}

// OwnedThroughout says of each range whether the shard has owned it ever since the checkpoint.
func (f *Follower) OwnedThroughout() []bool {
	owned := make([]bool, len(f.placesBefore))
	for r, before := range f.placesBefore {
		owned[r] = f.ranges.owns(uint16(r)) && f.ranges.places[r] == before
	}
	return owned
}

// Restored returns the first checkpoint of a shard, given that of its coins, and all shards' turns. The table's move
// must not be zero, since a checkpoint leaves out the ranges that have never moved.
func Restored(cfg Config, level release.Level, owners protocol.Owners, coins storage.Checkpoint, turns []turn.Held) storage.Checkpoint {
	s := empty(cfg)
	for _, h := range turns {
		if r := cfg.Layout.RangeOfTurn(h.Key); owners.Shards[r] == cfg.Self.Group {
			s.turns.keep(r, h)
		}
	}
	for r, owner := range owners.Shards {
		s.ranges.places[r] = protocol.Forward{Range: uint16(r), Shard: owner, Move: owners.Move}
	}
	if err := s.record.Begin(witness.Request{Level: level}); err != nil || owners.Move == 0 {
		panic("shard: a restored shard needs a move for its ranges")
	}
	return statemachine.Wrap(coins, level, s.record.Marshal(s.code))
}

// EntryOf returns a log entry with one coordinator's orders, so that a restore can be tested and timed without a cluster.
func EntryOf(coordinator uint16, orders *protocol.Orders) []byte {
	e := entry{request: witness.Request{Level: release.Newest}, orders: []logged{{from: protocol.Node{Role: protocol.Coordinator, Group: coordinator}, orders: orders}}}
	return witness.Encode(orders.Bytes(), e.code)
}
