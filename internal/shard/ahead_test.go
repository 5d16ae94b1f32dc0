package shard

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// followerWith returns a follower at the newest level, which has the even coins below twice some number.
func followerWith(t *testing.T, coins uint64) *Shard { return followerOf(t, 2, coins) }

func followerOf(t *testing.T, partBits int, coins uint64) *Shard {
	s, err := Open(nil, storage.Checkpoint{}, Config{
		Self: protocol.Node{Role: protocol.Shard, Site: 1}, Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: partBits}, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	for n := range coins {
		s.set.Add(new(nthCoin(2 * n)))
	}
	s.Apply(EntryOf(0, new(protocol.Orders)))
	return s
}

// An author makes up entries, whose hashes often meet.
type author struct {
	*rand.Rand
	coins, batch, audit uint64
}

func (a *author) hashes(odd uint64) (hashes []protocol.Hash) {
	for range a.IntN(3) {
		hashes = append(hashes, nthCoin(2*a.Uint64N(a.coins)+(odd+a.Uint64N(4)/3)%2))
	}
	return hashes
}

func (a *author) recentBatch() protocol.BatchID {
	return protocol.BatchID{Term: 1, Sequence: a.batch - a.Uint64N(min(a.batch, 5))}
}

func (a *author) orders() *protocol.Orders {
	a.batch++
	prepare := protocol.Prepare{Batch: a.recentBatch()}
	for range a.IntN(12) {
		if share := (protocol.Share{Inputs: a.hashes(0), Outputs: a.hashes(1)}); share.Len() > 0 {
			prepare.Add(share)
		}
	}
	for range a.IntN(2) * a.IntN(prepare.Len()+1) {
		prepare.Ranks = append(prepare.Ranks, protocol.Rank{Tiebreak: a.Uint64N(8)})
	}
	m := &protocol.Orders{Prepares: []protocol.Prepare{prepare}, Audit: protocol.Marker{Number: a.audit, Over: a.IntN(80) == 0}}
	a.audit += a.Uint64N(60) / 59 // a Resolve may bring the news first
	for range a.IntN(3) {
		resolve := protocol.Resolve{Batch: a.recentBatch()}
		for from := uint32(0); from < 12; from += 3 {
			if a.IntN(4) > 0 {
				resolve.Add(protocol.Run{From: from, To: from + 3, Keep: a.IntN(3) > 0, Number: a.audit})
			}
		}
		m.Resolves = append(m.Resolves, resolve)
	}
	if a.batch > 6 && a.IntN(2) == 0 {
		last := a.batch - 3 - a.Uint64N(3)
		m.Horizon = protocol.Horizon{Last: protocol.BatchID{Term: 1, Sequence: last}, Open: []protocol.BatchID{{Term: 1, Sequence: last - a.Uint64N(2)}}}
	}
	return m
}

func (a *author) entry() []byte {
	e := entry{request: witness.Request{Level: release.Newest, Asks: true}, sought: a.hashes(0)}
	for range a.IntN(3) {
		e.orders = append(e.orders, logged{protocol.Node{Role: protocol.Coordinator, Group: uint16(a.IntN(2 + a.IntN(20)/19))}, a.orders()})
	}
	switch a.IntN(40) {
	case 0:
		order := &protocol.MoveOrder{Move: protocol.Move{Number: a.batch + 1, To: 1, Ranges: []uint16{0}}, Stage: protocol.Copying}
		e.steps = []step{{from: protocol.Node{Role: protocol.Coordinator}, order: order}}
	case 1, 2, 3, 4, 5, 6, 7, 8:
		n := a.Uint64N(3)
		q := question{Advance: turn.Advance{Key: turn.Key{byte(a.IntN(6))}, From: turn.Turn{Epoch: min(n, 1), Number: n}, To: turn.Turn{Epoch: 1, Number: n + 1}}}
		e.asked = []asked{{q, guard.Deep(&q)}}
	}
	return witness.Encode(0, e.code)
}

// told is all that a follower can tell anybody of its state, apart from testimonies.
type told struct {
	health.Shard
	audit    uint64
	readable bool
}

func tells(s *Shard) (_ told, view map[protocol.Hash]int) {
	var report health.Report
	s.Describe(&report)
	report.Shard.SetBytes = 0
	if s.view != nil && s.cutSettled() {
		view = viewOf(s)
		for part := range s.Layout.Ranges() {
			for _, h := range s.set.Part(part) {
				view[h]++
			}
		}
		maps.DeleteFunc(view, func(_ protocol.Hash, n int) bool { return n == 0 })
	}
	return told{*report.Shard, s.number, view != nil}, view
}

// lastTestimony returns what a follower has said of the entry that it has just applied.
func lastTestimony(s *Shard) protocol.Testimony {
	local := s.out.Local
	s.out.Local = nil
	return *local[len(local)-1].Message.(*protocol.Testimony)
}

// One follower applies only what is committed. The other applies all that it can ahead, and a third of that is replaced.
func TestAFollowerThatGoesAheadMatchesOneThatWaits(t *testing.T) {
	const term = 7
	var undone, committed, declined, views int
	for seed := range uint64(150) {
		a, dir := &author{Rand: rand.New(rand.NewPCG(seed, 0)), coins: 8 << (seed % 5)}, world.NewDisk(1).FS()
		waits, eager := followerWith(t, a.coins), followerWith(t, a.coins)
		var pending [][]byte
		var early []protocol.Testimony
		commit := func() {
			eager.Commit()
			waits.Apply(pending[0])
			want := lastTestimony(waits)
			if want.Term = term; early[0] != want {
				t.Fatalf("seed %d: the early testimony was %+v, want %+v", seed, early[0], want)
			}
			pending, early, committed = pending[1:], early[1:], committed+1
		}
		for range 150 {
			switch draw := a.IntN(10); {
			case draw < 5:
				next, before := a.entry(), eager.Digest()
				if eager.ApplyAhead(next, term) {
					pending, early = append(pending, next), append(early, lastTestimony(eager))
					break
				}
				if declined++; eager.Digest() != before {
					t.Fatalf("seed %d: an entry that was declined has changed the state", seed)
				}
				for len(pending) > 0 {
					commit()
				}
				waits.Apply(next)
				eager.Apply(next)
			case draw < 9 && len(pending) > 0:
				commit()
			case draw == 9:
				eager.Undo()
				if undone, pending, early = undone+len(pending), nil, nil; a.IntN(4) == 0 {
					eager = reopened(t, eager, dir)
				}
			}
			got, gotView := tells(eager)
			want, wantView := tells(waits)
			if got != want || !maps.Equal(gotView, wantView) || eager.out.Wrong != nil {
				t.Fatalf("seed %d: it tells %+v and not %+v, or shows another view (%v)", seed, got, want, eager.out.Wrong)
			}
			if len(pending) > 0 {
				views += min(len(gotView), 1)
				continue
			}
			if eager.Digest() != waits.Digest() || !slices.Equal(eager.record.Marshal(eager.code), waits.record.Marshal(waits.code)) {
				t.Fatalf("seed %d: the states differ", seed)
			}
			for n := range 2 * a.coins {
				if h := nthCoin(n); eager.set.Held(&h) != waits.set.Held(&h) || eager.set.Has(&h) != waits.set.Has(&h) {
					t.Fatalf("seed %d: coin %d is wrongly held or present, or wrongly not", seed, n)
				}
			}
		}
		waits.Close()
		eager.Close()
	}
	if t.Log(undone, committed, declined, views); min(undone, committed, declined, views) < 500 {
		t.Errorf("only %d entries were undone, %d committed and %d declined, and %d views read while ahead", undone, committed, declined, views)
	}
}

// The set stops checking a hash once its share is confirmed, and an undo holds it again.
func TestAnUndoNoticesAFlippedBitInAnyHash(t *testing.T) {
	id := protocol.BatchID{Term: 1, Sequence: 1}
	prepare := protocol.NewPrepare(id, []protocol.Share{{Inputs: []protocol.Hash{nthCoin(0)}, Outputs: []protocol.Hash{nthCoin(1)}}})
	for _, preparedAhead := range []bool{false, true} {
		for column := range 2 {
			s := followerWith(t, 1)
			if s.ApplyAhead(EntryOf(0, &protocol.Orders{Prepares: []protocol.Prepare{prepare}}), 1); !preparedAhead {
				s.Commit()
			}
			b := s.groups[0].batches[0]
			hashes := [...][]protocol.Hash{b.Inputs, b.Outputs}[column]
			s.ApplyAhead(EntryOf(0, &protocol.Orders{Resolves: []protocol.Resolve{{Batch: id, Runs: []protocol.Run{{To: 1, Keep: true}}}}}), 1)
			hashes[0][9] ^= 1
			if s.Undo(); s.out.Wrong == nil {
				t.Errorf("a flip in column %d went unnoticed (prepared ahead: %t)", column, preparedAhead)
			}
			s.Close()
		}
	}
}
