package dispatch_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// swapsFor returns some payments of one of two homes, and their bytes.
func swapsFor(group uint16, n int) (swaps []protocol.Swap, bytes int64) {
	for i := range n {
		next := swap
		next.Tag[0], next.Tag[4], next.Tag[5] = byte(group)<<7, byte(i), byte(i>>8)
		swaps, bytes = append(swaps, next), bytes+int64(next.Bytes())
	}
	return swaps, bytes
}

func TestCreditIsSpentOnceForEachPayment(t *testing.T) {
	const room = 100
	b, leader := newBench(t), protocol.Node{Role: protocol.Coordinator}
	swaps, bytes := swapsFor(0, 50)
	b.host.Do(func() { b.d.Submit(swaps, func(int, protocol.Answer) {}, nil) })
	b.hear(leader, &protocol.Answers{Credit: bytes + room*int64(protocol.UsualSwapBytes)})
	b.hear(leader.At(1), &protocol.Leading{Site: 1, Term: 2})
	if b.Run(timing.Tick); b.d.Credit() != room || b.sent[protocol.KindSubmit] != 2 {
		t.Errorf("after %d frames there is credit for %d payments", b.sent[protocol.KindSubmit], b.d.Credit())
	}
	b.hear(leader.At(1), &protocol.Answers{Credit: bytes})
	if b.Run(timing.Tick); b.d.Credit() != 0 {
		t.Errorf("beyond the limit there is credit for %d payments", b.d.Credit())
	}
	if b.Run(timing.GiveUp + timing.Failover); b.d.Credit() == 0 {
		t.Error("every payment has been given up, so no more credit can come")
	}
}

func TestAnEarlierReleaseBoundsOnlyWhileItIsOverloaded(t *testing.T) {
	b := newBench(t)
	b.submit()
	for _, wait := range []time.Duration{0, time.Second, 0} {
		b.hear(protocol.Node{Role: protocol.Coordinator}, &protocol.Answers{Wait: wait})
		if b.Run(timing.Tick); (b.d.Credit() == 0) != (wait > 0) {
			t.Errorf("with a wait of %v there is credit for %d payments", wait, b.d.Credit())
		}
	}
}

func TestAHomeThatIsSilentStopsOnlyItsOwnPayments(t *testing.T) {
	w, host, d := start(t, 2)
	var swaps [2][]protocol.Swap
	tell := func(group uint16, credit int64) {
		host.Do(func() {
			if err := d.Receive(protocol.Node{Role: protocol.Coordinator, Group: group}, protocol.Encode(&protocol.Answers{Credit: credit})); err != nil {
				t.Error(err)
			}
		})
	}
	for group := range uint16(2) {
		swaps[group], _ = swapsFor(group, 10)
		host.Do(func() { d.Submit(swaps[group], func(int, protocol.Answer) {}, nil) })
	}
	tell(1, 1)
	for passed := time.Duration(0); passed < timing.Repeat+2*timing.Tick; passed += timing.Tick {
		tell(0, 1<<20)
		if w.Run(timing.Tick); passed == 0 && (d.Credit() != 0 || d.EarlyRefusal(&swaps[1][0]) != 0) {
			t.Error("payments do not wait for a home that has only just run out of credit")
		}
	}
	if first, second := d.EarlyRefusal(&swaps[0][0]), d.EarlyRefusal(&swaps[1][0]); d.Credit() == 0 || first != 0 || second != protocol.Overloaded {
		t.Errorf("there is credit for %d payments, and the homes' get %v and %v", d.Credit(), first, second)
	}
}
