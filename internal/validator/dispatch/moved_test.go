package dispatch_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Providers steer their payments to one coordinator, so a validator may have sent another almost nothing
// until a failover brings it some other site's payments. Those are the oldest of all.
func TestMovedPaymentsDoNotWaitBehindALeadersYoungerOnes(t *testing.T) {
	const moved, step, leadersOldest = 10_000, 50 * time.Millisecond, 500 * time.Millisecond
	w, host, d := start(t, 1)
	// The leader has a backlog from other validators. It answers at once those payments that are older.
	replies := []protocol.Reply{{Answer: protocol.Confirmed}}
	w.Filter = func(_, _ protocol.Node, frame []byte) bool {
		if m, err := protocol.Decode(frame); err == nil && m.Kind() == protocol.KindSubmit {
			for _, swap := range m.(*protocol.Submit).Swaps {
				replies = append(replies, protocol.Reply{Tag: swap.Tag, Answer: protocol.Confirmed})
			}
		}
		return true
	}
	answer := func() {
		m := &protocol.Answers{Replies: replies, Backlog: leadersOldest, Wait: leadersOldest}
		replies = nil
		w.Deliver(protocol.Node{Role: protocol.Coordinator}, host.Node, protocol.Encode(m))
		w.Run(step)
	}
	w.Run(10 * time.Second)
	answer()

	swaps, confirmed := make([]protocol.Swap, moved), 0
	for i := range swaps {
		binary.LittleEndian.PutUint64(swaps[i].Tag[4:], w.Rand.Uint64())
		swaps[i].Expiry, swaps[i].Inputs = math.MaxInt64, []protocol.Hash{{1}}
	}
	host.Do(func() {
		d.SubmitOld(swaps, time.Second, func(_ int, a protocol.Answer) {
			if a == protocol.Confirmed {
				confirmed++
			}
		}, nil)
	})
	for range time.Second / step {
		answer()
	}
	if confirmed < moved {
		t.Errorf("%d of %d payments were confirmed within a second, though all were older than the leader's oldest", confirmed, moved)
	}
}
