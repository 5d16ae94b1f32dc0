package coordinator

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// BenchmarkApply times a follower's work for one payment: its Admit and then its Decide. The batches are those of one of two
// coordinators at the peak, with as many in flight as a wide-area network keeps there. Between them, the caches are filled with something else.
func BenchmarkApply(b *testing.B) {
	const attempts, inFlight, batchesPerSecond, now = 3400, 4, 25, 1_800_000_000
	c, err := Open(nil, storage.Checkpoint{}, Config{Layout: protocol.Layout{Coordinators: 1, Shards: 2}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	var confirmAll decide
	for i := range uint32(attempts) {
		confirmAll.add(fate{verdict: confirmed}, i)
	}
	random, other := rand.NewChaCha8([32]byte{}), make([]byte, 32<<20)
	var each []float64
	for n := uint64(1); b.Loop(); n++ {
		e := entry{term: 1, time: now + int64(n/batchesPerSecond)}
		e.elapsed = e.time - c.ledger.time
		e.admit = admit{batch: protocol.BatchID{Term: 1, Sequence: n}, refs: make([]protocol.Ref, attempts), parts: []part{{shard: 0}, {shard: 1}}}
		for i := range e.admit.refs {
			random.Read(e.admit.refs[i].Tag[:])
			random.Read(e.admit.refs[i].Tail[:])
			e.admit.refs[i].Expiry = e.time + 60 + int64(random.Uint64()%2)
			for shard := range e.admit.parts {
				if p := &e.admit.parts[shard]; random.Uint64()%8 > 0 {
					p.attempts = append(p.attempts, uint32(i))
				}
			}
		}
		if n > inFlight {
			id := protocol.BatchID{Term: 1, Sequence: n - inFlight}
			e.decides, e.finished = []decide{{id, confirmAll.decisions}}, []protocol.BatchID{id}
		}
		next := e.encode()
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		c.Apply(next)
		each = append(each, float64(time.Since(began))/attempts)
	}
	if want := int64(max(b.N-inFlight, 0) * attempts); c.ledger.outcomes.Live() != want {
		b.Fatalf("%d outcomes, and not %d", c.ledger.outcomes.Live(), want)
	}
	slices.Sort(each)
	b.ReportMetric(each[len(each)/2], "ns/payment")
	b.ReportMetric(0, "ns/op")
}
