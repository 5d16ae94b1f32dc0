package replica

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A follower learns of a commit well after it has acknowledged the entry. So that its testimony need not wait for
// that, it applies an entry ahead: once it has saved and acknowledged it, if the machine can undo it.
//
//   - The entries that are ahead followed the last applied one in our log, with no gap.
//   - Each is dropped from the list when the same position is committed. If another is committed in its place, all are undone first.
//   - No checkpoint is taken while any is ahead. A digest that is taken ahead is told to nobody until its check is committed.
//   - Raft and the peers know nothing of this. To them an entry is applied only once it is committed.

// maxAhead bounds the entries that are ahead. Any more wait for commits, as they do for a machine that cannot undo.
const maxAhead = 64

// ahead is what has been applied beyond the committed log.
type ahead struct {
	machine   statemachine.Undoer // nil if there is none, or it cannot undo
	entries   []aheadEntry
	declined  storage.Position // the last entry that had to wait for its commit
	restUntil time.Duration    // no entry goes ahead before this, so that a checkpoint can be taken
}

type aheadEntry struct {
	at     storage.Position
	kind   consensus.Kind
	digest uint64 // of the machine, if this is a check
}

// nextAhead returns the entry that may now be applied ahead, if there is one.
func (r *Replica) nextAhead() (next consensus.Saved, found bool) {
	a, last := &r.ahead, r.raft.Applied()
	if a.machine == nil || len(a.entries) >= maxAhead || r.table.Now < a.restUntil || r.raft.CanApply() {
		return next, false
	}
	if n := len(a.entries); n > 0 {
		last = a.entries[n-1].at
	}
	next, found = r.raft.SavedAfter(last)
	return next, found && next.At != a.declined
}

// canApply reports whether any entry is waiting for the machine.
func (r *Replica) canApply() bool {
	_, found := r.nextAhead()
	return found || r.raft.CanApply()
}

func (r *Replica) applyAhead(more func() bool) {
	a := &r.ahead
	for next, found := r.nextAhead(); found && more(); next, found = r.nextAhead() {
		switch {
		case next.Kind == consensus.Check:
			a.entries = append(a.entries, aheadEntry{next.At, next.Kind, r.machine.Digest()})
		case next.Kind == consensus.Command && len(next.Data) > 0 && a.machine.ApplyAhead(next.Data, next.At.Term):
			a.entries = append(a.entries, aheadEntry{at: next.At, kind: next.Kind})
		default:
			a.declined = next.At
		}
	}
}

// commitAhead takes the position of the next committed entry, and reports whether that has been applied already.
func (r *Replica) commitAhead(at storage.Position) (e aheadEntry, applied bool) {
	a := &r.ahead
	if len(a.entries) == 0 {
		return e, false
	}
	if e = a.entries[0]; e.at != at {
		r.undo("undoing entries that have been replaced")
		return e, false
	}
	if a.entries = slices.Delete(a.entries, 0, 1); e.kind == consensus.Command {
		a.machine.Commit()
	}
	return e, true
}

// comeToRest is called until it reports that nothing is ahead. An undo takes as long as applying all the batches in flight, so it first waits for commits.
func (r *Replica) comeToRest() (atRest bool) {
	a := &r.ahead
	if a.restUntil == 0 {
		a.restUntil = r.table.Now + timing.Stretch(timing.Repeat, 2, r.RoundTrip())
	}
	if len(a.entries) > 0 && r.table.Now < a.restUntil {
		return false
	}
	r.undo("undoing entries for a checkpoint")
	a.restUntil = 0
	return true
}

// undo takes the machine back to the committed log.
func (r *Replica) undo(message string) {
	a := &r.ahead
	if slices.ContainsFunc(a.entries, func(e aheadEntry) bool { return e.kind == consensus.Command }) {
		r.cfg.Log.Debug(message)
		a.machine.Undo()
	}
	a.entries = a.entries[:0]
}
