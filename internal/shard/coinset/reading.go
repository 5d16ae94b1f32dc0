package coinset

import (
	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// readingSlice is how many coins one step of a [Reading] passes on. Each takes about 10 ns.
const readingSlice = 32 << 10

// PartEnd is a place after all of a part's coins.
const PartEnd = table.Absent

// Below returns a slice of a part's coins from before a place, and the place before which to go on, or 0. From [PartEnd] on,
// the slices hold every coin that stays in the part meanwhile, and some twice. Unlike a [Reading], that need not be ended.
func (s *Set) Below(part int, before uint32) ([]protocol.Hash, uint32) {
	return s.coins.Below(part, before, readingSlice/2)
}

// A Reading passes on a part's coins a slice at a time, while the part goes on changing.
// At its end, the coins that it has added, without those that it has erased, are the part as it then is.
type Reading struct {
	coins *table.Table[protocol.Hash]
	part  int
	scan  *table.Scan[protocol.Hash]
}

// Read begins a reading. The part must not be cleared before its end.
func (s *Set) Read(part int, add func([]protocol.Hash), erase func(*protocol.Hash)) *Reading {
	return &Reading{s.coins, part, s.coins.ScanChanges(part, add, erase)}
}

// Advance goes on for about a millisecond. It returns an error if the part has changed in memory.
func (r *Reading) Advance() (done bool, err error) {
	_, done, sound := r.coins.Advance(r.scan, readingSlice)
	if !sound {
		return true, changedInMemory(r.part)
	}
	return done, nil
}

// End gives the reading up, unless it has ended.
func (r *Reading) End() { r.coins.End(r.scan) }
