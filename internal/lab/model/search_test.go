//go:build long

package model

import (
	"hash/maphash"
	"slices"
)

// A search visits every state of a world, depth first, until one shows harm.
type search struct {
	world
	seed maphash.Seed
	seen map[uint64]struct{}
}

// isNew remembers a state, by a hash that ignores the order of the sites.
func (x *search) isNew(s *state) bool {
	hash, before := maphash.Comparable(x.seed, s.ballots)+maphash.Comparable(x.seed, s.used), len(x.seen)
	for i := range s.sites {
		hash += maphash.Comparable(x.seed, s.sites[i])
	}
	x.seen[hash] = struct{}{}
	return len(x.seen) > before
}

// visit returns the steps that lead from a state to harm, if any do. It keeps its lists in room.
func (x *search) visit(s *state, room []step) []step {
	list := x.steps(s, room)
	var next state
	for _, p := range list {
		if next = *s; !x.take(&next, p) || next == *s || !x.isNew(&next) {
			continue
		}
		if next.harm() != safe {
			return []step{p}
		}
		if rest := x.visit(&next, list[len(list):]); rest != nil {
			return slices.Insert(rest, 0, p)
		}
	}
	return nil
}

// explore returns a harmful run with no step to spare, if there is one.
func (w world) explore() (run []step, states int) {
	const roomSteps = 1 << 13
	x, first := &search{w, maphash.MakeSeed(), map[uint64]struct{}{}}, founded()
	run = x.visit(&first, make([]step, 0, roomSteps))
	for i := len(run) - 1; i >= 0; i-- {
		shorter := slices.Delete(slices.Clone(run), i, i+1)
		if _, done := w.replay(shorter); done != safe {
			run, i = shorter, len(shorter)
		}
	}
	return run, len(x.seen)
}
