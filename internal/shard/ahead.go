package shard

import (
	"maps"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness"
)

// This file lets a follower apply entries ahead of their commit, and undo them; see [statemachine.Undoer].
//
//   - An entry goes ahead only if it changes nothing but the set, the batches, the horizons, the reservations, the turns and the record.
//     A snapshot has what it may change of those, apart from the set, which changes only by the swaps that are listed with it.
//   - So the ranges, the level and the audit's number are always the committed ones.
//   - So is the view. Nothing goes ahead until its cut is settled, and from then on every swap is left out of it, as is the undoing of one.
//   - A report counts the coins of the committed state, and no checkpoint is taken of another.
//   - The names of look-ups (reading.go) are not undone. A reading counts only beside the word of that term's leader, which shows the commit.

// A snapshot is the shard as it was before an entry that is ahead. It shares the batches' hashes, which never change.
type snapshot struct {
	record   witness.Snapshot
	groups   []group
	open     []openBatch
	reserved reservations
	turns    turns // of the ranges that the entry has advances for, even if they had none
	size     size
	held     heldCount
	digest   uint64 // of the set
	swaps    []swap // that the entry has made, in order
}

// An openBatch is the part of a batch that Resolves change.
type openBatch struct {
	batch           *batch
	inputs, outputs []protocol.Hash
	unresolved      []bool
	holding         int
}

// A swap is a change to the set. No hash comes up twice in it.
type swap struct{ removed, added []protocol.Hash }

// ApplyAhead implements [statemachine.Undoer].
func (s *Shard) ApplyAhead(encoded []byte, term uint64) bool {
	var e entry
	if s.leader != nil || witness.Decode(encoded, e.code) != nil || !s.canUndo(&e) {
		return false
	}
	s.ahead = append(s.ahead, s.snapshot(&e))
	s.carryOutEntry(&e)
	s.record.AppliedAhead(e.request, term)
	return true
}

// canUndo reports whether an entry has only the orders of payments, look-ups and advances.
func (s *Shard) canUndo(e *entry) bool {
	if e.request.Level != s.record.Level() || len(e.steps) > 0 || e.check(&s.ranges) != nil {
		return false
	}
	return (s.view == nil || s.cutSettled()) && !slices.ContainsFunc(e.orders, s.passesMarker)
}

// passesMarker reports whether some orders may begin an audit here, or end one.
func (s *Shard) passesMarker(l logged) bool {
	marker := l.orders.Audit
	if marker.Number > s.number || marker.Over && marker.Number == s.number && s.view != nil {
		return true
	}
	return slices.ContainsFunc(l.orders.Resolves, func(m protocol.Resolve) bool {
		return slices.ContainsFunc(m.Runs, func(run protocol.Run) bool { return run.Number > s.number })
	})
}

func (s *Shard) snapshot(e *entry) snapshot {
	was := snapshot{
		record: s.record.Snapshot(), groups: slices.Clone(s.groups), reserved: maps.Clone(s.reserved),
		size: s.presentSize(), held: s.held, digest: s.set.Digest(), turns: turns{},
	}
	for _, a := range e.advances {
		r := s.Layout.RangeOfTurn(a.Key)
		was.turns[r] = slices.Clone(s.turns[r])
	}
	for i := range was.groups {
		g := &was.groups[i]
		g.horizon.Open, g.batches = slices.Clone(g.horizon.Open), slices.Clone(g.batches)
		for _, b := range g.batches {
			if b.holding > 0 {
				was.open = append(was.open, openBatch{b, b.Inputs, b.Outputs, slices.Clone(b.unresolved), b.holding})
			}
		}
	}
	return was
}

// noteSwap remembers a change to the set, if the entry that makes it is ahead.
func (s *Shard) noteSwap(removed, added []protocol.Hash) {
	if n := len(s.ahead); n > 0 {
		s.ahead[n-1].swaps = append(s.ahead[n-1].swaps, swap{removed, added})
	}
}

// Commit implements [statemachine.Undoer].
func (s *Shard) Commit() { s.ahead = slices.Delete(s.ahead, 0, 1) }

// Undo implements [statemachine.Undoer]. It frees every hash, reverses the swaps, and then holds hashes again as a start does.
// The set journals that like any other change.
func (s *Shard) Undo() {
	if len(s.ahead) == 0 {
		return
	}
	for _, g := range s.groups {
		for _, b := range g.batches {
			s.letGo(b)
		}
	}
	for _, later := range slices.Backward(s.ahead) {
		for _, made := range slices.Backward(later.swaps) {
			s.reverse(made)
		}
		s.turns.restore(later.turns)
	}
	was := s.ahead[0]
	s.ahead, s.groups, s.reserved, s.held = nil, was.groups, was.reserved, heldCount{}
	s.record.Undo(was.record)
	for _, open := range was.open {
		b := open.batch
		b.Inputs, b.Outputs, b.unresolved, b.holding = open.inputs, open.outputs, open.unresolved, open.holding
		s.expect(b.intact() && b.hashesSum == b.sumHashes(), "a batch has changed before it could be undone")
	}
	s.expect(s.resume() && s.held == was.held && s.set.Digest() == was.digest, "undoing entries has left other coins than there were")
}

// letGo frees a batch's hashes, and leaves the set as it is.
func (s *Shard) letGo(b *batch) {
	for i := 0; b.holding > 0 && i < b.votes.Len(); i++ {
		from := i
		for i < b.votes.Len() && b.holds(i) {
			i++
		}
		if i > from {
			s.keep(b, from, i)
		}
	}
	b.holding = 0
	s.release(b)
}

// reverse leaves it to the set's digest to show any hash that it could not remove or add.
func (s *Shard) reverse(made swap) {
	for some := range slices.Chunk(made.added, seekStride) {
		s.set.Prefetch(some)
		for i := range some {
			s.set.Remove(&some[i])
		}
	}
	for some := range slices.Chunk(made.removed, seekStride) {
		s.set.Prefetch(some)
		for i := range some {
			s.set.Add(&some[i])
		}
	}
	s.leaveOutOfView(made.added, made.removed)
}

func (t turns) restore(was turns) {
	for r, table := range was {
		if t[r] = table; len(table) == 0 {
			delete(t, r)
		}
	}
}

// A size is what a report says of the set.
type size struct {
	coins int64
	held  int
}

func (s *Shard) presentSize() size {
	return size{s.set.Len() - s.held.surplus, s.held.hashes + len(s.reserved)}
}

func (s *Shard) committedSize() size {
	if len(s.ahead) > 0 {
		return s.ahead[0].size
	}
	return s.presentSize()
}

// requireCommitted stops a caller that would act on entries which may yet be replaced.
func (s *Shard) requireCommitted() {
	if len(s.ahead) > 0 {
		panic("shard: the state is ahead of the committed log")
	}
}
