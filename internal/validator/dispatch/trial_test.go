package dispatch_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// The payment before it waited so long in the leader's queue that this one is given up before it is due to be repeated.
func TestAPaymentThatIsGivenUpUnrepeatedStartsATrial(t *testing.T) {
	b, trials, leader := newBench(t), 0, protocol.Node{Role: protocol.Coordinator}
	deliver := b.Filter
	b.Filter = func(from, to protocol.Node, frame []byte) bool {
		if isTrial(frame) {
			trials++
		}
		return deliver(from, to, frame)
	}
	b.submit()
	for range timing.Settle / timing.Tick {
		b.hear(leader, &protocol.Answers{Backlog: time.Minute})
		b.Run(timing.Tick)
	}
	b.Run(timing.Failover / 2)
	lost := swap
	lost.Tag[4] = 1
	b.host.Do(func() { b.d.Submit([]protocol.Swap{lost}, func(int, protocol.Answer) {}, nil) })
	b.hear(leader, &protocol.Answers{Replies: []protocol.Reply{{Tag: swap.Tag, Answer: protocol.Confirmed}}})
	b.Run(timing.GiveUp - timing.RoundTrip)
	early := trials
	if b.Run(timing.Failover); b.sent[protocol.KindSubmit] != 2 || early > 0 || trials == 0 {
		t.Errorf("sent %v, with %d trials before the payment was given up, and %d in all", b.sent, early, trials)
	}
}
