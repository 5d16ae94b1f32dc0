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

// Homes returns how many coordinators have been given payments.
func (r Replay) Homes() int { return r.ledger.homes.Groups() }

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
