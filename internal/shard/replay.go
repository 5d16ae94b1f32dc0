package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/witness"
)

// A Replay is a shard that follows a stored log, away from any cluster. It never leads.
type Replay struct{ *Shard }

// OpenReplay is [Open] for a shard that keeps an audit's view however many payments follow the marker.
func OpenReplay(dir storage.FS, cp storage.Checkpoint, cfg Config) (Replay, error) {
	cfg.Limits.ViewHashes = math.MaxInt
	s, err := Open(dir, cp, cfg)
	return Replay{s}, err
}

// Audits returns the number of the newest audit whose marker has been passed.
func (r Replay) Audits() uint64 { return r.number }

// Contents returns a hash of the whole state. Unlike with [Shard.Digest], nobody who lacks the key can make two states give the same.
func (r Replay) Contents(key [16]byte) [sha256.Size]byte {
	var coins protocol.Sum // in any order
	var keyed [len(key) + protocol.HashBytes]byte
	copy(keyed[:], key[:])
	for part := range r.Layout.Ranges() {
		for _, run := range r.set.Runs(part) {
			for i := range run {
				copy(keyed[len(key):], run[i][:])
				sum := sha256.Sum256(keyed[:])
				coins = coins.Plus(protocol.Sum{Hi: binary.LittleEndian.Uint64(sum[:]), Lo: binary.LittleEndian.Uint64(sum[8:])})
			}
		}
	}
	state, _ := binary.Append(r.record.Marshal(r.code), binary.LittleEndian, []uint64{coins.Hi, coins.Lo, r.Digest()})
	return sha256.Sum256(state)
}

// A CutRange is one range at an audit's cut: the hashes in Plus, without those in Minus. They are whole, and laid end to end.
type CutRange struct {
	Range       int
	Plus, Minus []byte
}

// ReadCut passes each range that the shard owns to read, which must not keep it. It does nothing, and
// reports false, unless the shard has the audit's view, and has resolved all that came before the marker.
func (r Replay) ReadCut(audit uint64, read func(CutRange)) bool {
	if r.number != audit || r.view == nil || !r.cutSettled() {
		return false
	}
	var plus []byte
	for part, undo := range r.view.undo {
		if !r.ranges.owns(uint16(part)) {
			continue
		}
		plus = append(plus[:0], undo.removed...)
		for _, run := range r.set.Runs(part) {
			plus = append(plus, table.Bytes(run)...)
		}
		read(CutRange{part, plus, undo.added})
	}
	return true
}

// A Voted is a batch's first Prepare, which is the one that decided its votes.
type Voted struct {
	Coordinator uint16
	Batch       protocol.BatchID
	Shares      []protocol.Share // one is empty if it was resolved before the checkpoint
	Votes       []protocol.Vote  // none if the vote was "never"
	Number      uint64           // the shard's audit number when it voted
}

// A Resolved is a Resolve of a batch on which the shard had voted.
type Resolved struct {
	Coordinator uint16
	protocol.Resolve
}

// OpenBatches returns the batches that no horizon has closed. Their shares are in the checkpoint, and not in the log after it.
func (r Replay) OpenBatches() (open []Voted) {
	for coordinator, g := range r.groups {
		for _, b := range g.batches {
			open = append(open, Voted{uint16(coordinator), b.Batch, slices.Clone(b.Shares), b.votes, b.number})
		}
	}
	return open
}

// Watch applies an entry, and returns what that did to batches. It gives the shares of every vote, not only of those that were yes.
func (r Replay) Watch(encoded []byte) (voted []Voted, resolved []Resolved) {
	var e entry
	if witness.Decode(encoded, e.code) != nil || e.request.Level < r.record.Level() || e.check(&r.ranges) != nil {
		e = entry{} // as the shard will refuse it
	}
	for _, l := range e.orders {
		g := r.group(l.from.Group)
		for _, resolve := range l.orders.Resolves {
			if _, known := g.find(resolve.Batch); known {
				resolved = append(resolved, Resolved{l.from.Group, resolve})
			}
		}
		for _, prepare := range l.orders.Prepares {
			_, known := g.find(prepare.Batch)
			if !known && !slices.ContainsFunc(voted, func(v Voted) bool { return v.Coordinator == l.from.Group && v.Batch == prepare.Batch }) {
				voted = append(voted, Voted{Coordinator: l.from.Group, Batch: prepare.Batch, Shares: prepare.Shares})
			}
		}
	}
	r.Apply(encoded)
	stored := voted[:0]
	for _, v := range voted { // but for those that a horizon had closed, or has at once
		g := r.group(v.Coordinator)
		if at, known := g.find(v.Batch); known {
			v.Votes, v.Number = g.batches[at].votes, g.batches[at].number
			stored = append(stored, v)
		}
	}
	return stored, resolved
}
