package dispatch_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The leader's word on what it has waiting may be late, wrong or absurd. It must strand no payment.
func TestNoWordOfALeaderStrandsAPayment(t *testing.T) {
	const step, bursts = 20 * time.Millisecond, 10
	ages := []time.Duration{0, 1, step, 500 * time.Millisecond, 2 * time.Second, math.MaxInt64, -1, math.MinInt64}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, host, d := start(t, 1)
		var queue []protocol.Reply
		w.Filter = func(_, _ protocol.Node, frame []byte) bool {
			if m, err := protocol.Decode(frame); err == nil && m.Kind() == protocol.KindSubmit {
				for _, swap := range m.(*protocol.Submit).Swaps {
					queue = append(queue, protocol.Reply{Tag: swap.Tag, Answer: protocol.Confirmed})
				}
			}
			return true
		}
		waiting := 0
		perStep, words := 20+random.IntN(200), random.Perm(len(ages))[:1+random.IntN(3)]
		var took time.Duration
		for round := 0; round < bursts || waiting > 0; round++ {
			if took += step; took > 10*time.Second {
				t.Fatalf("seed %d: %d payments have no answer", seed, waiting)
			}
			if round < bursts {
				swaps := make([]protocol.Swap, random.IntN(500))
				for i := range swaps {
					binary.LittleEndian.PutUint64(swaps[i].Tag[4:], random.Uint64())
					swaps[i].Expiry, swaps[i].Inputs = math.MaxInt64, []protocol.Hash{{1}}
				}
				replied := make([]bool, len(swaps))
				waiting += len(swaps)
				host.Do(func() {
					d.SubmitOld(swaps, time.Duration(random.IntN(5))*250*time.Millisecond, func(i int, a protocol.Answer) {
						if replied[i] || a != protocol.Confirmed {
							t.Errorf("seed %d: a payment is refused, or has a second reply: %v", seed, a)
						}
						replied[i], waiting = true, waiting-1
					}, nil)
				})
			}
			n, word := min(perStep, len(queue)), ages[words[random.IntN(len(words))]]
			m := &protocol.Answers{Replies: append(queue[:n:n], protocol.Reply{Answer: protocol.Confirmed}), Backlog: word, Wait: word}
			queue = queue[n:]
			w.Deliver(protocol.Node{Role: protocol.Coordinator}, host.Node, protocol.Encode(m))
			w.Run(step)
		}
	}
}
