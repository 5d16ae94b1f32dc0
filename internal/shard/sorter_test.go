package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A partReader reads one part of a view, a reply at a time.
type partReader struct {
	ask   protocol.ViewAsk
	coins map[protocol.Hash]int
}

// take adds a reply if it is the next, and reports whether the part is then whole.
func (r *partReader) take(v *protocol.View) (whole bool) {
	if v.Gone || v.Number != r.ask.Number || v.From != r.ask.From || v.Piece != r.ask.Piece {
		return false
	}
	for by, hashes := range map[int][]byte{1: v.Plus, -1: v.Minus} {
		for h := range slices.Chunk(hashes, protocol.HashBytes) {
			if r.coins[protocol.Hash(h)] += by; r.coins[protocol.Hash(h)] == 0 {
				delete(r.coins, protocol.Hash(h))
			}
		}
	}
	r.ask.Piece = v.NextPiece
	return v.To > v.From
}

// foldedParts returns the parts of a shard's view as they are sent, or nil if it has none to show.
func foldedParts(s *Shard) (parts []map[protocol.Hash]int) {
	_, view := tells(s)
	for i := 0; view != nil && i < s.Layout.Ranges(); i++ {
		parts = append(parts, map[protocol.Hash]int{})
	}
	for h, n := range view {
		part := h.Part(s.Layout.PartBits)
		h.Fold()
		parts[part][h] += n
	}
	return parts
}

// Sorts and frames are made on other goroutines, and end in any order, while entries go ahead and are undone, views end,
// and more parts are asked for than are kept. The cut is taken from a follower that applies only what is committed.
func TestReadersOfPiecesGetTheCutWheneverOtherThreadsEnd(t *testing.T) {
	const partBits, seeds = 4, 6
	parts, frames := 0, 0
	for seed := range uint64(seeds) {
		a := &author{Rand: rand.New(rand.NewPCG(seed, 0)), coins: 64 << (seed % 4)}
		waits, eager := followerOf(t, partBits, a.coins), followerOf(t, partBits, a.coins)
		eager.Limits.ViewPartBytes = 4 * protocol.HashBytes
		eager.configSum = guard.Shallow(&eager.Config)
		cuts, readers := map[uint64][]map[protocol.Hash]int{}, make([]partReader, 1<<partBits+4)
		var pending [][]byte
		var running []func()
		begin := func(run, done func()) {
			ended := make(chan struct{})
			go func() { run(); close(ended) }()
			running = append(running, func() { <-ended; done() })
		}
		commit := func(n int) {
			for ; n > 0; n, pending = n-1, pending[1:] {
				eager.Commit()
				waits.Apply(pending[0])
			}
		}
		for range 3000 {
			switch draw := a.IntN(40); {
			case draw < 3:
				if next := a.entry(); eager.ApplyAhead(next, 1) {
					pending = append(pending, next)
				} else {
					commit(len(pending))
					waits.Apply(next)
					eager.Apply(next)
				}
			case draw < 5:
				commit(min(len(pending), 1))
			case draw < 6:
				eager.Undo()
				pending = nil
			case draw < 18:
				i := a.IntN(len(readers))
				if r := &readers[i]; r.coins == nil || r.ask.Number != eager.number {
					part := a.IntN(1 << partBits)
					*r = partReader{protocol.ViewAsk{Number: eager.number, From: part, To: part + 1}, map[protocol.Hash]int{}}
				}
				eager.marked = 0 // as if a witness had borne it out
				eager.answerView(protocol.Node{Role: protocol.Validator, Group: uint16(i)}, readers[i].ask, eager.out.Post)
			case len(running) > 0:
				i := a.IntN(len(running))
				running[i]()
				running = slices.Delete(running, i, i+1)
			}
			if cuts[waits.number] == nil {
				cuts[waits.number] = foldedParts(waits)
			}
			eager.sortSome()
			effects := eager.out.Take(0)
			if effects.Wrong != nil {
				t.Fatalf("seed %d: %v", seed, effects.Wrong)
			}
			for _, work := range effects.Work {
				begin(work.Run, work.Done)
			}
			for _, e := range slices.Concat(effects.Send, effects.Local) {
				if e.Message.Kind() != protocol.KindView {
					continue
				}
				frame, intact := []byte(nil), false
				begin(func() {
					frame = protocol.EncodeAt(release.Newest, e.Message)
					intact = e.Intact == nil || e.Intact()
				}, func() {
					m, err := protocol.Decode(frame)
					if err != nil || !intact {
						t.Fatalf("seed %d: a reply has changed, or cannot be read (%v)", seed, err)
					}
					if e.Intact != nil {
						frames++
					}
					if r := &readers[e.To.Group]; r.coins != nil && r.take(m.(*protocol.View)) {
						if parts++; !maps.Equal(r.coins, cuts[r.ask.Number][r.ask.From]) {
							t.Fatalf("seed %d: part %d of view %d is not its cut", seed, r.ask.From, r.ask.Number)
						}
						r.coins = nil
					}
				})
			}
			if len(eager.sorter.parts)+len(eager.sorter.spare) > 2*maxSortedParts {
				t.Fatalf("seed %d: it keeps %d parts and %d spare copies", seed, len(eager.sorter.parts), len(eager.sorter.spare))
			}
		}
		for part := range 1 << partBits {
			if eager.set.CheckLater(part); eager.set.CheckSome() != nil {
				t.Fatalf("seed %d: the index of part %d is wrong", seed, part)
			}
		}
		waits.Close()
		eager.Close()
	}
	if t.Log(parts, frames); min(parts, frames) < 100 {
		t.Errorf("only %d parts were read, and %d frames of pieces", parts, frames)
	}
}
