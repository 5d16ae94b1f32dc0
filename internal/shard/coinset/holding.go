package coinset

import (
	"encoding/binary"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// This file journals what is done with held coins. A lock is saved as a removal and a staged coin as
// an addition. The journal does not say which coins are held, so their holder saves that; see [Set.Resume].

// A Holding is a column of coins that one batch may lock, or one that it may stage.
type Holding = table.Holding[protocol.Hash]

// Open returns the holdings for a batch's columns, which must not change until they are released.
func (s *Set) Open(inputs, outputs []protocol.Hash) (locking, staging *Holding) {
	return s.coins.Locking(inputs), s.coins.Staging(outputs)
}

// Release forgets a holding that holds nothing any more.
func (s *Set) Release(h *Holding) { s.coins.Release(h) }

// Held reports whether a coin is locked or staged.
func (s *Set) Held(h *protocol.Hash) bool { return s.coins.Held(h) }

// Look reports in one search whether a coin is in the set and not held, and whether it is held.
func (s *Set) Look(h *protocol.Hash) (free, held bool) { return s.coins.Look(h) }

// Lock takes a holding's ith coin out of the set, unless that is absent or held.
func (s *Set) Lock(h *Holding, i int) bool {
	position := s.coins.Lock(h, i)
	if position != table.Absent {
		s.journalRemoval(&h.Records()[i], position)
	}
	return position != table.Absent
}

// Stage adds a holding's ith coin to the set, unless that is there or is locked.
func (s *Set) Stage(h *Holding, i int) bool {
	staged := s.coins.Stage(h, i)
	if staged {
		s.journalAddition(&h.Records()[i])
	}
	return staged
}

// HoldAll locks all the inputs that it can, and stages all the outputs, in no set order. It returns the others.
func (s *Set) HoldAll(locking, staging *Holding) (failed []*protocol.Hash) {
	s.coins.HoldAll(locking, staging,
		func(from int, positions []uint32) {
			failed = s.journalLocks(failed, locking.Records()[from:], positions)
		},
		func(from, to int) { failed = s.journalStaged(failed, staging, from, to) })
	return failed
}

func (s *Set) journalLocks(failed []*protocol.Hash, hashes []protocol.Hash, positions []uint32) []*protocol.Hash {
	hashes, room, before := hashes[:len(positions)], s.journal.extend(len(positions)*binary.MaxVarintLen64), len(failed)
	for i, position := range positions {
		if position == table.Absent {
			failed = append(failed, &hashes[i])
		} else {
			room = room[putRemoval(room, s.placeOf(&hashes[i], position)):]
		}
	}
	s.journal.retract(len(room))
	s.count(0, len(hashes)-(len(failed)-before))
	return failed
}

func (s *Set) journalStaged(failed []*protocol.Hash, h *Holding, from, to int) []*protocol.Hash {
	hashes, room, before := h.Records()[from:to], s.journal.extend((to-from)*(1+hashBytes)), len(failed)
	for i := range hashes {
		if h.Holds(from + i) {
			hash := hashes[i] // or the copy would be a call, in case the two overlap
			room[0], *(*protocol.Hash)(room[1:]) = 1<<kindBits+kindAdd, hash
			room = room[1+hashBytes:]
		} else {
			failed = append(failed, &hashes[i])
		}
	}
	s.journal.retract(len(room))
	s.count(len(hashes)-(len(failed)-before), 0)
	return failed
}

// Keep frees some coins of a holding, all of which it holds, and lets their change stand.
func (s *Set) Keep(h *Holding, indexes []uint32) { s.coins.KeepEach(h, indexes) }

// Unlock puts a locked coin back. It fails only if memory has changed.
func (s *Set) Unlock(h *Holding, i int) bool { return s.coins.Free(h, i) && s.Add(&h.Records()[i]) }

// Unstage takes a staged coin out again. It fails only if memory has changed.
func (s *Set) Unstage(h *Holding, i int) bool { return s.coins.Free(h, i) && s.Remove(&h.Records()[i]) }

// Resume holds a coin again that was held when the set was saved. It reports whether the set fits that.
func (s *Set) Resume(h *Holding, i int) bool { return s.coins.Resume(h, i) }
