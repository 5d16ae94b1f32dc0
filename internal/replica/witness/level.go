package witness

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A group has a level of its own, which follows from its log: that of its latest entry. Its results are noted,
// its digest is taken and its checkpoints are written at that level. So replicas agree on all three whatever
// release each runs, whatever its map says, and whichever checkpoint it started from.
//
// The record carries on through a change of level. If it started afresh, a testimony on a later entry would bear out a wrong result of an earlier one.

// Allow takes the level of the node's map, at which this replica writes its entries if it leads.
func (r *Record) Allow(level release.Level) { r.allowed.Set(max(r.allowed.Get(), level)) }

// Level returns the group's level. While an entry is being applied it is that entry's, and so decides what the entry means.
func (r *Record) Level() release.Level { return r.level.Get() }

// Begin starts on an entry, before any of it takes effect. After an error the entry must be refused.
func (r *Record) Begin(request Request) error {
	switch {
	case request.Level < r.Level():
		return fmt.Errorf("it is of level %d, and follows one of level %d", request.Level, r.Level())
	case request.Level > r.Level():
		r.level.Set(request.Level)
		r.Note(func(c *wire.Codec) { wire.Number(c, &request.Level) })
	}
	return nil
}

// Marshal encodes a machine's state at the group's level, for a checkpoint.
func (r *Record) Marshal(state func(*wire.Codec)) []byte { return slices.Clone(r.encode(state)) }

// DigestOf returns a checksum of what [Record.Marshal] would.
func (r *Record) DigestOf(state func(*wire.Codec)) uint64 { return xxhash.Sum64(r.encode(state)) }

// maxScratchBytes bounds the memory that is kept for encoding. It is several times the batches in flight at the peak.
const maxScratchBytes = 16 << 20

// encode returns bytes that hold until it is next called.
func (r *Record) encode(code func(*wire.Codec)) []byte {
	encoded := wire.MarshalAt(r.Level(), r.scratch, code)
	if cap(encoded) <= maxScratchBytes {
		r.scratch = encoded[:0]
	}
	return encoded
}
