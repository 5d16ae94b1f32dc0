package storage

import (
	"encoding/binary"
	"errors"
	"slices"
)

// MaxPosition bounds every index and term, so that no sum of two overflows.
const MaxPosition = 1 << 62

// A Position names an entry. Logs that share a position agree up to it.
type Position struct{ Index, Term uint64 }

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
		size += 2*binary.MaxVarintLen64 + 1 + len(entry.Data)
	}
	dst = slices.Grow(dst, size)
	dst = binary.AppendUvarint(dst, run.After.Index)
	dst = binary.AppendUvarint(dst, run.After.Term)
	for _, entry := range run.Entries {
		dst = binary.AppendUvarint(dst, entry.Term)
		dst = binary.AppendUvarint(dst, uint64(len(entry.Data)))
		dst = append(append(dst, entry.Kind), entry.Data...)
	}
	return dst
}

var errMalformedRun = errors.New("malformed run of entries")

// ParseRun is the inverse of [AppendRun]. The entries share data's memory.
func ParseRun(data []byte) (Run, error) {
	ok := true
	number := func() uint64 {
		value, n := binary.Uvarint(data)
		if n <= 0 || value > MaxPosition {
			ok = false
			return 0
		}
		data = data[n:]
		return value
	}
	run := Run{After: Position{number(), number()}}
	for ok && len(data) > 0 {
		term, size := number(), number()
		if term < run.Last().Term || size >= uint64(len(data)) {
			return Run{}, errMalformedRun
		}
		run.Entries = append(run.Entries, Entry{term, data[0], data[1 : 1+size : 1+size]})
		data = data[1+size:]
	}
	if !ok {
		return Run{}, errMalformedRun
	}
	return run, nil
}
