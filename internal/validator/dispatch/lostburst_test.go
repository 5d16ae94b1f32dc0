package dispatch_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// The frames of some calls are lost, and no later call comes. The leader answers whatever reaches it.
func TestCallsThatAreLostTogetherAreRepeatedTogether(t *testing.T) {
	const calls = 5
	b, losing, confirmed := newBench(t), false, 0
	filter := b.Filter
	b.Filter = func(from, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); m.Kind() == protocol.KindSubmit && !isTrial(frame) && !losing {
			answers := new(protocol.Answers)
			for _, s := range m.(*protocol.Submit).Swaps {
				answers.Replies = append(answers.Replies, s.Reply(protocol.Confirmed))
			}
			b.After(timing.RoundTrip, func() { b.hear(to, answers) })
		}
		return filter(from, to, frame)
	}
	for i := range 1 + calls {
		next := swap
		next.Tag[4], losing = byte(i+1), i > 0
		b.host.Do(func() {
			b.d.Submit([]protocol.Swap{next}, func(_ int, a protocol.Answer) {
				if a == protocol.Confirmed {
					confirmed++
				}
			}, nil)
		})
		b.Run(15 * time.Millisecond)
	}
	losing = false
	if b.Run(timing.Settle - 100*time.Millisecond); confirmed != 1+calls {
		t.Errorf("after two seconds %d of %d payments are confirmed", confirmed, 1+calls)
	}
}
