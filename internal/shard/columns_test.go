package shard

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

// A plainShard votes as a shard must: on each share by itself, in order. It has only Go's maps.
type plainShard struct {
	coins, held map[protocol.Hash]bool
	reserved    reservations
	open        func(*protocol.Hash) bool
	batches     map[protocol.BatchID]*plainBatch
	number      uint64
	view        map[protocol.Hash]int // how often it adds each hash to the set
}

type plainBatch struct {
	protocol.Prepare
	shares []protocol.Share // a share is emptied once it needs no Resolve
	votes  []protocol.Vote
	number uint64
}

func (p *plainShard) prepare(m protocol.Prepare) []protocol.Vote {
	b := &plainBatch{Prepare: m, number: p.number}
	b.shares, p.batches[m.Batch] = m.Shares(), b
	for i, share := range b.shares {
		vote, barred := p.vote(share, b.Rank(i))
		if b.votes = append(b.votes, vote); vote == protocol.Yes {
			p.swap(share.Inputs, share.Outputs, true)
			p.leaveOut(share.Inputs, share.Outputs)
		} else if !b.NeedsResolve(i, vote) {
			b.shares[i] = protocol.Share{}
		} else if !barred {
			p.reserved.add(share, b.Rank(i))
		}
	}
	return b.votes
}

func (p *plainShard) vote(share protocol.Share, rank protocol.Rank) (vote protocol.Vote, barred bool) {
	barred = p.reserved.bar(share, rank)
	absent, busy, seen := false, barred, map[protocol.Hash]bool{}
	for i, h := range slices.Concat(share.Inputs, share.Outputs) {
		if !p.open(&h) {
			return protocol.Moved, false
		}
		busy, absent, seen[h] = busy || p.held[h], absent || !p.held[h] && p.coins[h] != (i < len(share.Inputs)), true
	}
	switch {
	case busy && !absent:
		return protocol.Busy, barred
	case absent || len(seen) < share.Len():
		return protocol.Absent, barred
	}
	return protocol.Yes, false
}

func (p *plainShard) swap(old, fresh []protocol.Hash, held bool) {
	for i, h := range slices.Concat(old, fresh) {
		p.coins[h], p.held[h] = i >= len(old), held
	}
}

func (p *plainShard) leaveOut(removed, added []protocol.Hash) {
	for i, h := range slices.Concat(removed, added) {
		if p.view != nil {
			p.view[h] += map[bool]int{true: 1, false: -1}[i < len(removed)]
		}
	}
}

func (p *plainShard) resolve(batch protocol.BatchID, singles []protocol.Run) {
	b := p.batches[batch]
	for _, r := range singles {
		if int(r.From) >= len(b.shares) || b.shares[r.From].Len() == 0 {
			continue
		}
		switch share := b.shares[r.From]; {
		case b.votes[r.From] != protocol.Yes:
			p.reserved.cancel(share, b.Rank(int(r.From)))
		case !r.Keep:
			if p.swap(share.Outputs, share.Inputs, false); b.number >= p.number {
				p.leaveOut(share.Outputs, share.Inputs)
			}
		default:
			if p.swap(share.Inputs, share.Outputs, false); r.Number > p.number {
				p.number, p.view = r.Number, map[protocol.Hash]int{}
			}
			if b.number < p.number && r.Number >= p.number {
				p.leaveOut(share.Inputs, share.Outputs)
			}
		}
		b.shares[r.From] = protocol.Share{}
	}
}

// viewOf returns how often a shard's view would add each hash to the set.
func viewOf(s *Shard) map[protocol.Hash]int {
	counts := map[protocol.Hash]int{}
	for i := 0; s.view != nil && i < len(s.view.undo); i++ {
		for sign, hashes := range map[int][]byte{1: s.view.undo[i].removed, -1: s.view.undo[i].added} {
			for h := range slices.Chunk(hashes, protocol.HashBytes) {
				counts[protocol.Hash(h)] += sign
			}
		}
	}
	return counts
}

// reopened saves a shard and opens what it saved, which keeps its hashes in other slots. The view is passed on.
func reopened(t *testing.T, s *Shard, dir storage.FS) *Shard {
	cp, err := s.Save().Write(dir)
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := Open(dir, cp, s.Config)
	if err != nil {
		t.Fatal(err)
	}
	loaded.view, loaded.ranges.open = s.view, s.ranges.open
	s.Close()
	return loaded
}

// The batches are full of rivals, repeated hashes, chains, absent inputs, retries and ranges of another shard. One replica often restarts, and one never does.
func TestColumnsGiveTheVotesAndTheStateOfOneShareAtATime(t *testing.T) {
	votes := map[protocol.Vote]int{}
	for seed := range uint64(60) {
		r, dir := rand.New(rand.NewPCG(seed, 0)), world.NewDisk(1).FS()
		cfg := Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 1 + r.IntN(5)}, Log: slog.New(slog.DiscardHandler)}
		coins := uint64(8 << r.IntN(11)) // the fewer, the more often they meet
		want := &plainShard{coins: map[protocol.Hash]bool{}, held: map[protocol.Hash]bool{}, reserved: reservations{}, batches: map[protocol.BatchID]*plainBatch{}}
		want.open = func(h *protocol.Hash) bool { return seed%2 == 0 || h.Part(cfg.Layout.PartBits) != 0 }
		var both [2]*Shard
		for i := range both {
			s, err := Open(nil, storage.Checkpoint{}, cfg)
			if err != nil {
				t.Fatal(err)
			}
			for n := range coins {
				want.coins[nthCoin(2*n)] = s.set.Add(new(nthCoin(2 * n)))
			}
			s.record.Begin(witness.Request{Level: release.Newest - release.Level(seed/2%2)}) // at which it is saved
			s.ranges.open[0], both[i] = seed%2 == 0, s
		}
		some := func(odd uint64) (hashes []protocol.Hash) {
			for range r.IntN(3) + r.IntN(200)/199*300 {
				hashes = append(hashes, nthCoin(2*r.Uint64N(coins)+(odd+r.Uint64N(10)/9)%2))
			}
			return hashes
		}
		for n := uint64(1); n <= 12; n++ {
			prepare := protocol.Prepare{Batch: protocol.BatchID{Term: 1, Sequence: n}}
			for range 1 + r.IntN(300) {
				if share := (protocol.Share{Inputs: some(0), Outputs: some(1)}); share.Len() > 0 {
					prepare.Add(share)
				}
			}
			for range r.IntN(2) * r.IntN(prepare.Len()+1) {
				prepare.Ranks = append(prepare.Ranks, protocol.Rank{Tiebreak: r.Uint64N(8)})
			}
			resolve := protocol.Resolve{Batch: protocol.BatchID{Term: 1, Sequence: n - r.Uint64N(min(n, 3))}}
			var singles []protocol.Run
			for i := range uint32(310) {
				if r.IntN(8) > 0 {
					share := i + r.Uint32N(20)/19*r.Uint32N(9)
					singles = append(singles, protocol.Run{From: share, To: share + 1, Keep: r.IntN(4) > 0, Number: n / 4})
					resolve.Add(singles[len(singles)-1])
				}
			}
			wantVotes := want.prepare(prepare)
			want.resolve(resolve.Batch, singles)
			for _, vote := range wantVotes {
				votes[vote]++
			}
			for i, s := range both {
				if got := s.carryOut(s.group(0), workOf(&protocol.Orders{Prepares: []protocol.Prepare{prepare}}))[0].Votes.Votes(); !slices.Equal(got, wantVotes) {
					t.Fatalf("seed %d: batch %d got the votes %v, want %v", seed, n, got, wantVotes)
				}
				if i == 1 && r.IntN(3) == 0 {
					s = reopened(t, s, dir)
				}
				s.carryOut(s.group(0), workOf(&protocol.Orders{Resolves: []protocol.Resolve{resolve}}))
				if both[i] = s; s.out.Wrong != nil || s.set.Damaged() || !maps.Equal(viewOf(s), want.view) || !maps.Equal(s.reserved, want.reserved) {
					t.Fatalf("seed %d: the view or the reservations are wrong after batch %d (%v)", seed, n, s.out.Wrong)
				}
			}
			if both[0].Digest() != both[1].Digest() {
				t.Fatalf("seed %d: the replicas differ after batch %d", seed, n)
			}
		}
		for _, s := range both {
			for i := range 2 * coins {
				if h := nthCoin(i); s.set.Held(&h) != want.held[h] || s.set.Has(&h) != want.coins[h] {
					t.Fatalf("seed %d: coin %d is wrongly held or present, or wrongly not", seed, i)
				}
			}
			s.Close()
		}
	}
	for vote := protocol.Yes; vote <= protocol.Moved; vote++ {
		if votes[vote] < 1000 {
			t.Errorf("vote %d was cast only %d times", vote, votes[vote])
		}
	}
}
