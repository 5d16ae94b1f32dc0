package coordinator

import (
	"crypto/sha256"
	"encoding/binary"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Replay is a coordinator that follows a stored log, away from any cluster. It never leads.
type Replay struct{ *Coordinator }

// OpenReplay is [Open] for such a coordinator.
func OpenReplay(dir storage.FS, cp storage.Checkpoint, cfg Config) (Replay, error) {
	c, err := Open(dir, cp, cfg)
	return Replay{c}, err
}

// Audits returns the number of the newest audit that the group has numbered.
func (r Replay) Audits() uint64 { return r.ledger.audits }

// Shards lists those that own ranges. In the group that numbers audits, an audit reads those of the entry that numbered it.
func (r Replay) Shards() []uint16 { return r.ledger.shards() }

// Supply returns what the group has so far minted and redeemed in an audit's cut, unless that audit is too long past to tell.
func (r Replay) Supply(audit uint64) (_ protocol.Supply, known bool) {
	total, known := r.ledger.supply.cut(audit)
	total.Homes = r.ledger.homes.Groups()
	return *total, known
}

// Contents returns a hash of the whole state, but for the sealed files that are to be skipped. Unlike with
// [Coordinator.Digest], nobody can make two states give the same.
func (r Replay) Contents(skip func(storage.Blob) bool) (sum [sha256.Size]byte, err error) {
	l, hash := &r.ledger, sha256.New()
	binary.Write(hash, binary.LittleEndian, sha256.Sum256(l.record.Marshal(l.code)))
	binary.Write(hash, binary.LittleEndian, r.Digest())
	err = l.outcomes.WriteContents(hash, skip)
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// A Batch is one that the log has admitted. It goes on showing what later entries decide.
type Batch struct{ of *batch }

// An Attempt is what the log says of one of a batch's.
type Attempt struct {
	protocol.Ref
	Order     []byte
	Undecided bool // its Admit accepted it, and no Decide has ended it
	Confirmed bool
	Rejected  bool
	Number    uint64 // if confirmed: the largest audit number among its votes
}

// ID returns the batch's name.
func (b Batch) ID() protocol.BatchID { return b.of.batch }

// Attempts lists them in the order of the Admit.
func (b Batch) Attempts() []Attempt {
	attempts := make([]Attempt, len(b.of.refs))
	for i, f := range b.of.fates {
		attempts[i] = Attempt{b.of.refs[i], b.of.order(uint32(i)), f.verdict == undecided, f.verdict == confirmed, f.verdict == rejected, f.number}
	}
	return attempts
}

// Parts yields each shard that the batch touches, and the attempt to which each of that shard's shares belongs.
func (b Batch) Parts(yield func(shard uint16, attempts []uint32) bool) {
	for _, p := range b.of.parts {
		if !yield(p.shard, p.attempts) {
			return
		}
	}
}

// BatchesAfter returns the batches that are not finished, and come after one. The entry that admits a batch never finishes it.
func (r Replay) BatchesAfter(last protocol.BatchID) (batches []Batch) {
	at, found := r.ledger.find(last)
	if found {
		at++
	}
	for _, b := range r.ledger.batches[at:] {
		batches = append(batches, Batch{b})
	}
	return batches
}

// Outcome returns a payment's outcome if that is in memory, or else 0. Once complete, the payment is past any change, and its outcome may be on disk.
func (r Replay) Outcome(ref protocol.Ref) (_ protocol.Answer, complete bool) {
	answer, _ := r.ledger.outcomes.Get(ref)
	return answer, r.ledger.outcomes.Complete(ref)
}

// Admitted reports whether a payment has been admitted, and has no outcome.
func (r Replay) Admitted(tag protocol.Tag) bool {
	_, admitted := r.ledger.admitted.Get(tag.Key())
	return admitted
}

// Homes returns what the log knows of payments' homes.
func (r Replay) Homes() protocol.Homes { return r.ledger.homes }

// CheckOrder returns what a mint or a redeem changes in the supply. It fails unless the issuer has signed it, and this group is its home.
func (r Replay) CheckOrder(ref protocol.Ref, order []byte) (protocol.Supply, error) {
	return r.ledger.checkOrder(&r.Issuer, &protocol.Swap{Ref: ref, Order: order})
}
