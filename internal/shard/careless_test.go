package shard

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
)

// carelessOrders draws on few coins, so that one comes up twice in a share, a batch, or a Resolve and a Prepare of one entry.
func carelessOrders(r *rand.Rand, n uint64, coin func(odd uint64) protocol.Hash) *protocol.Orders {
	some := func(odd uint64) (hashes []protocol.Hash) {
		for range r.IntN(3) + r.IntN(300)/299*300 {
			hashes = append(hashes, coin((odd+r.Uint64N(10)/9)%2))
		}
		return hashes
	}
	recent := func(back uint64) protocol.BatchID { return protocol.BatchID{Term: 1, Sequence: n - min(n, back)} }
	orders := &protocol.Orders{Audit: protocol.Marker{Number: n / 7}, Horizon: protocol.Horizon{Last: recent(4 + r.Uint64N(3))}}
	for range r.IntN(3) {
		prepare := protocol.Prepare{Batch: recent(r.Uint64N(2))}
		for range r.IntN(200) {
			if share := (protocol.Share{Inputs: some(0), Outputs: some(1)}); share.Len() > 0 { // or the entry would be refused
				prepare.Add(share)
			}
		}
		for range r.IntN(2) * prepare.Len() {
			prepare.Ranks = append(prepare.Ranks, protocol.Rank{Tiebreak: r.Uint64N(8)})
		}
		resolve := protocol.Resolve{Batch: recent(r.Uint64N(4))}
		for i := range r.Uint32N(300) {
			share := i + r.Uint32N(10)/9*r.Uint32N(9)
			resolve.Add(protocol.Run{From: share, To: share + 1, Keep: r.IntN(4) > 0, Number: (n + r.Uint64N(2)) / 7})
		}
		orders.Prepares, orders.Resolves = append(orders.Prepares, prepare), append(orders.Resolves, resolve)
	}
	return orders
}

// The digest was made by bccdaaf2, which voted on one share at a time. Its logs must give the same receipts, state and views for ever.
func TestCarelessOrdersGiveWhatTheFirstReleaseGave(t *testing.T) {
	const want = "cd4acd7dbc1279f2"
	results := sha256.New()
	for seed := range uint64(12) {
		r, coins := rand.New(rand.NewPCG(seed, 0)), uint64(8)<<(seed%12)
		numbered := func(n uint64) protocol.Hash { return sha256.Sum256([]byte{byte(n), byte(n >> 8)}) }
		s, err := Open(nil, storage.Checkpoint{}, Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 5}, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		for n := range coins {
			s.set.Add(new(numbered(2 * n)))
		}
		for n := range uint64(30) {
			s.ranges.open[0] = n%10 < 7
			receipts := s.carryOut(s.group(0), loggedAt(release.Level(n)%(release.Newest+1), carelessOrders(r, n+1, func(odd uint64) protocol.Hash { return numbered(2*r.Uint64N(coins) + odd) })))
			for _, receipt := range receipts {
				fmt.Fprintf(results, "%t %t %d %d %d", receipt.Closed, receipt.Never, receipt.Holding, receipt.Number, receipt.Votes.Votes())
			}
			fmt.Fprint(results, s.Digest(), s.out.Wrong, len(s.forwards))
			for part := 0; s.view != nil && part < len(s.view.undo); part++ {
				fmt.Fprint(results, s.view.undo[part].sum)
			}
		}
		s.Close()
	}
	if got := fmt.Sprintf("%.8x", results.Sum(nil)); got != want {
		t.Errorf("the digest is %s, want %s", got, want)
	}
}
