package shard

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// oneByOne votes on a batch as [Shard.voteOn] must: on each share by itself, in order.
func (s *Shard) oneByOne(m protocol.Prepare) {
	b := &batch{Prepare: m, votes: make([]protocol.Vote, len(m.Shares)), number: s.number}
	for i := range b.Shares {
		if b.votes[i] = s.vote(&b.Shares[i], b.Rank(i), i < len(b.Ranks)); b.NeedsResolve(i, b.votes[i]) {
			b.holding++
		} else {
			b.Shares[i] = protocol.Share{}
		}
	}
	b.sum = b.freshSum()
	s.groups[0].batches = append(s.groups[0].batches, b)
}

// resolveOneByOne likewise frees each share by itself.
func (s *Shard) resolveOneByOne(m protocol.Resolve) {
	at, _ := s.groups[0].find(m.Batch)
	b := s.groups[0].batches[at]
	for _, r := range m.Resolutions {
		if share := b.heldShare(r.Share); share != nil && r.Keep && b.votes[r.Share] == protocol.Yes {
			s.held.free(share)
			s.confirm(b, share, r.Number)
		} else if share != nil {
			s.abandon(b, int(r.Share))
		}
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

// The batches are full of rivals, repeated hashes, chains, absent inputs, retries and ranges of another shard.
func TestColumnsGiveTheVotesAndTheStateOfOneShareAtATime(t *testing.T) {
	votes := map[protocol.Vote]int{}
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		cfg := Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 5}, Log: slog.New(slog.DiscardHandler)}
		coins := uint64(8 << r.IntN(11)) // the fewer, the more often they meet
		var both [2]*Shard
		for i := range both {
			s, err := Open(nil, storage.Checkpoint{}, cfg)
			if err != nil {
				t.Fatal(err)
			}
			for n := range coins {
				s.set.Add(new(nthCoin(2 * n)))
			}
			s.ranges.open[0], both[i] = seed%2 == 0, s
		}
		some := func(odd uint64) (hashes []protocol.Hash) {
			for range r.IntN(3) + r.IntN(200)/199*300 {
				hashes = append(hashes, nthCoin(2*r.Uint64N(coins)+(odd+r.Uint64N(10)/9)%2))
			}
			return hashes
		}
		got, want := both[0], both[1]
		for n := uint64(1); n <= 12; n++ {
			prepare := protocol.Prepare{Batch: protocol.BatchID{Term: 1, Sequence: n}}
			for range 1 + r.IntN(300) {
				if share := (protocol.Share{Inputs: some(0), Outputs: some(1)}); share.Len() > 0 {
					prepare.Shares = append(prepare.Shares, share)
				}
			}
			for range r.IntN(2) * r.IntN(len(prepare.Shares)+1) {
				prepare.Ranks = append(prepare.Ranks, protocol.Rank{Tiebreak: r.Uint64N(8)})
			}
			want.oneByOne(protocol.Prepare{Batch: prepare.Batch, Shares: slices.Clone(prepare.Shares), Ranks: prepare.Ranks})
			for _, vote := range got.prepare(got.group(0), &prepare).Votes {
				votes[vote]++
			}

			resolve := protocol.Resolve{Batch: protocol.BatchID{Term: 1, Sequence: n - r.Uint64N(min(n, 3))}}
			for i := range uint32(310) {
				if r.IntN(8) > 0 {
					resolve.Resolutions = append(resolve.Resolutions, protocol.Resolution{Share: i + r.Uint32N(20)/19*r.Uint32N(9), Keep: r.IntN(4) > 0, Number: n / 4})
				}
			}
			if r.IntN(4) == 0 { // the locks of a checkpoint
				loaded := empty(cfg)
				if err := wire.Unmarshal(wire.Marshal(nil, got.code), loaded.code); err != nil {
					t.Fatal(err)
				}
				loaded.set, loaded.view, loaded.ranges.open, got = got.set, got.view, got.ranges.open, loaded
			}
			got.resolve(got.group(0), &resolve)
			want.resolveOneByOne(resolve)
			if got.Digest() != want.Digest() || got.out.Wrong != nil || !reflect.DeepEqual(viewOf(got), viewOf(want)) {
				t.Fatalf("seed %d: the shards differ after batch %d (%v)", seed, n, got.out.Wrong)
			}
		}
		for i := range 2 * coins {
			if h := nthCoin(i); got.held.has(&h) != want.held.has(&h) {
				t.Fatalf("seed %d: the shards differ on whether coin %d is held", seed, i)
			}
		}
		got.Close()
		want.Close()
	}
	for vote := protocol.Yes; vote <= protocol.Moved; vote++ {
		if votes[vote] < 1000 {
			t.Errorf("vote %d was cast only %d times", vote, votes[vote])
		}
	}
}
