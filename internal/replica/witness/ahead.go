package witness

import "kestrel.example/kestrel/internal/protocol"

// A follower may testify on an entry that it has saved, before it knows that the entry is committed. The leader
// compares only at entries that it has applied, and so acts on nothing that is not committed.
//
// A later term may put another entry in that place. So such a testimony names the entry's term, and only that term's
// leader may hear it. A leader replaces none of its own entries, so those two mean the same entries by the same count.

// AppliedAhead is [Record.Applied] for an entry that a follower does not know to be committed. It must be of the group's level, and not be refused.
func (r *Record) AppliedAhead(request Request, term uint64) { r.end(request, term) }

// A Snapshot is all of a record that such entries change.
type Snapshot struct {
	state    protocol.Testimony
	recent   []protocol.Testimony // which is only ever appended to, or cut at its front
	borneOut uint64
}

// Snapshot returns the record as it is.
func (r *Record) Snapshot() Snapshot { return Snapshot{r.state, r.recent, r.borneOut} }

// Undo goes back to a snapshot.
func (r *Record) Undo(was Snapshot) {
	r.state, r.recent, r.borneOut = was.state, was.recent, was.borneOut
}
