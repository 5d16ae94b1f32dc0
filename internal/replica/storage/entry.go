package storage

import (
	"encoding/binary"
	"slices"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// MaxPosition bounds every index and term, so that no sum of two overflows.
const MaxPosition = 1 << 62

// A Position names an entry. Logs that share a position agree up to it.
type Position struct{ Index, Term uint64 }

// Origin is where the log of a founding member begins. It is not index 0, which is where a replica with no checkpoint at all stands.
var Origin = Position{Index: 1, Term: 1}

// Before reports whether a log that ends at p is older than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// An Entry is one element of a log.
type Entry struct {
	Term uint64
	Kind uint8
	Data []byte
}

// A Run is a stretch of a log.
type Run struct {
	After   Position // of the entry before the first
	Entries []Entry
}

// Last returns the position at which the run ends.
func (r Run) Last() Position { return r.at(len(r.Entries)) }

// at returns the position after the first n entries.
func (r Run) at(n int) Position {
	if n == 0 {
		return r.After
	}
	return Position{r.After.Index + uint64(n), r.Entries[n-1].Term}
}

// Cut splits a run after its first n entries.
func (r Run) Cut(n int) (head, rest Run) {
	return Run{r.After, r.Entries[:n:n]}, Run{r.at(n), r.Entries[n:]}
}

// AppendRun appends a run's encoding, which is the same on disk and on the wire.
func AppendRun(dst []byte, run Run) []byte {
	size := 2 * binary.MaxVarintLen64
	for _, entry := range run.Entries {
		size += 3*binary.MaxVarintLen64 + len(entry.Data)
	}
	return wire.Marshal(slices.Grow(dst, size), func(c *wire.Codec) {
		run.After.Code(c)
		for i := range run.Entries {
			run.Entries[i].code(c)
		}
	})
}

func (e *Entry) code(c *wire.Codec) {
	CodeCounters(c, &e.Term)
	wire.Number(c, &e.Kind)
	c.Bytes(&e.Data)
}

// ParseRun is the inverse of [AppendRun]. The entries share data's memory.
func ParseRun(data []byte) (run Run, err error) {
	err = wire.Unmarshal(data, func(c *wire.Codec) {
		for run.After.Code(c); c.More(); {
			var entry Entry
			entry.code(c)
			c.Require(entry.Term >= run.Last().Term)
			run.Entries = append(run.Entries, entry)
		}
	})
	return run, err
}
