package shard

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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

func numberedCoin(n uint64) protocol.Hash { return sha256.Sum256(fmt.Append(nil, n)) }

// withCoins returns a shard that has so many of the even numbered coins.
func withCoins(t *testing.T, partBits int, coins uint64) *Shard {
	s, err := Open(nil, storage.Checkpoint{}, Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: partBits}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	for n := range coins {
		s.set.Add(new(numberedCoin(2 * n)))
	}
	return s
}

// carelessEntry is the nth of a shard that began with so many coins.
func carelessEntry(r *rand.Rand, n, coins uint64, level release.Level) []byte {
	coin := func(odd uint64) protocol.Hash { return numberedCoin(2*r.Uint64N(coins) + odd) }
	e := entry{request: witness.Request{Level: level}, orders: []logged{{protocol.Node{Role: protocol.Coordinator}, carelessOrders(r, n, coin)}}}
	for range r.IntN(5) {
		e.sought = append(e.sought, coin(r.Uint64N(2)))
	}
	return witness.Encode(0, e.code)
}

// Batches are voted on at one level and resolved at the next. A replica that restarts reads them from a checkpoint of either.
func TestReplicasAgreeWhileTheLevelRisesAndOneRestarts(t *testing.T) {
	for seed := range uint64(12) {
		r, coins, dir := rand.New(rand.NewPCG(seed, 0)), uint64(8)<<seed, world.NewDisk(1).FS()
		steady, restarting, level := withCoins(t, 3, coins), withCoins(t, 3, coins), release.Guards
		for n, risesAt := uint64(1), 3+r.Uint64N(10); n <= 20; n++ {
			if n == risesAt {
				level = release.Columns
			}
			e := carelessEntry(r, n, coins, level)
			logged := slices.Clone(e)
			steady.Apply(e)
			if restarting.Apply(e); r.IntN(2) == 0 {
				restarting = reopened(t, restarting, dir)
			}
			if steady.Digest() != restarting.Digest() || steady.out.Wrong != nil || restarting.out.Wrong != nil || steady.record.Level() != level {
				t.Fatalf("seed %d: the replicas differ after entry %d, or have refused it (%v, %v)", seed, n, steady.out.Wrong, restarting.out.Wrong)
			}
			if !bytes.Equal(e, logged) {
				t.Fatalf("seed %d: a shard has changed entry %d, whose hashes it keeps", seed, n)
			}
		}
		steady.Close()
		restarting.Close()
	}
}

// The part takes several slices, between which its coins are locked, staged, put back and packed.
func TestThePiecesOfAPartAreItsViewWhateverHappensWhileItIsRead(t *testing.T) {
	const coins = 150_000
	r, s := rand.New(rand.NewPCG(1, 0)), withCoins(t, 0, coins)
	defer s.Close()
	want := map[protocol.Hash]int{}
	for n := range uint64(coins) {
		h := numberedCoin(2 * n)
		h.Fold()
		want[h]++
	}
	s.mark(protocol.Marker{Number: 100}) // which no later entry reaches
	s.sorter.follow(&s.cuts)
	s.sorter.sort(&s.cuts, protocol.Node{Role: protocol.Validator}, protocol.ViewAsk{Number: 100, To: 1})
	part, n := s.sorter.parts[0], uint64(0)
	for s.sortSome() {
		for range 20 {
			n++
			s.Apply(carelessEntry(r, n, coins, release.Columns))
		}
	}
	doWork(s.out.Work)
	got := map[protocol.Hash]int{}
	for by, hashes := range map[int][]protocol.Hash{1: part.pieces.plus.hashes, -1: part.pieces.minus.hashes} {
		for _, h := range hashes {
			got[h] += by
		}
	}
	if maps.DeleteFunc(got, func(_ protocol.Hash, n int) bool { return n == 0 }); !maps.Equal(got, want) || !part.pieces.sound || s.view.hashes == 0 || s.out.Wrong != nil {
		t.Errorf("the pieces have %d coins of %d, after %d entries that changed %d hashes (%v)", len(got), len(want), n, s.view.hashes, s.out.Wrong)
	}
}
