package coordinator

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// carelessEntry draws on few payments, so that one comes up twice in a batch, and is decided, withdrawn and admitted in one entry.
func carelessEntry(r *rand.Rand, l *ledger, n uint64, payments int) *entry {
	ref := func() protocol.Ref {
		i := r.IntN(payments) + int(n)*payments/16
		return protocol.Ref{Tag: protocol.Tag{byte(i), byte(i >> 8), byte(i >> 16), 0, byte(i * 7)}, Expiry: l.time/16*16 + int64(i%80+r.IntN(200)/199)}
	}
	e := &entry{term: 1, time: l.time + r.Int64N(2), admit: admit{batch: protocol.BatchID{Term: 1, Sequence: n}}}
	e.elapsed = e.time - l.time
	for _, b := range l.batches {
		d := decide{batch: b.batch}
		for range r.IntN(3) * len(b.refs) {
			d.decisions = append(d.decisions, decision{[]uint32{r.Uint32N(uint32(len(b.refs)))}, fate{verdict: verdict(1 + r.IntN(3) + r.IntN(100)/99)}})
		}
		e.decides = append(e.decides, d)
		if b.open == 0 {
			e.finished = append(e.finished, b.batch)
		}
	}
	for range r.IntN(20) {
		e.withdrawn = append(e.withdrawn, ref().Tag)
	}
	for range r.IntN(200) {
		e.admit.refs = append(e.admit.refs, ref())
	}
	return e
}

// The digest was made by bccdaaf2, which applied an entry one payment at a time. Its logs must give the same state for ever.
func TestCarelessEntriesLeaveTheStateThatTheFirstReleaseHad(t *testing.T) {
	const want = 0x7e12f7ad60b77a09
	var got uint64
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		cfg := Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 5}, Log: slog.New(slog.DiscardHandler), Limits: Limits{WindowSeconds: 60, BucketSeconds: 10}}
		c, err := Open(nil, storage.Checkpoint{}, cfg)
		if err != nil {
			t.Fatal(err)
		}
		for n := range uint64(100) {
			if c.ledger.apply(carelessEntry(r, &c.ledger, n+1, 20<<(seed%8)), &c.Config, 0) != nil {
				got++
			}
			got = statemachine.Digest(got, c.Digest())
		}
		if c.ledger.outcomes.Live() == 0 {
			t.Errorf("seed %d gave no payment an outcome", seed)
		}
		c.Close()
	}
	if got != want {
		t.Errorf("the digest is %#x, want %#x", got, uint64(want))
	}
}
