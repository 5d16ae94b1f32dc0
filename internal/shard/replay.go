package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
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
// Audit 0 stands for a first checkpoint, to which no entry has been applied.
func (r Replay) ReadCut(audit uint64, read func(CutRange)) bool {
	v := r.view
	if audit == 0 && r.record.Entries() == 0 {
		v = &view{undo: make([]undo, r.Layout.Ranges())}
	}
	if r.number != audit || v == nil || !r.cutSettled() {
		return false
	}
	var plus []byte
	for part, undo := range v.undo {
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
