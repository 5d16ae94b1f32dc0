package story

import (
	"bytes"
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// Clients probe with payments that have just been confirmed. An answer to those would keep a validator waiting for that leader.
func TestALeaderThatIsCutOffAnswersNoCopyOfAConfirmedPayment(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(left)})
	a.submit(p)
	a.commit()
	a.talk(left)
	s.expect(p, protocol.Confirmed)
	a.submit(p)
	s.expect(p)
	a.commit()
	s.expect(p, protocol.Confirmed)
}

// A range may have moved since the batch was split, so hashes that were split afresh might not reach the shards that it names.
func TestAStrandedPaymentIsTriedInANewBatchWithoutHashesInTheLog(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.commit()
	a.talk(left)
	b := a.successor()
	b.submit(p)
	b.Resend(right)
	b.step()
	for _, m := range b.outbox[right] {
		for _, prepare := range m.(*protocol.Orders).Prepares {
			if prepare.Len() > 0 {
				t.Fatalf("batch %v was sent again with hashes", prepare.Batch)
			}
		}
	}
	s.settle(b)
	s.expect(p, protocol.Confirmed)
	s.expectCoins(out)
	if log := bytes.Join(s.logs[0], nil); bytes.Contains(log, in[:]) || bytes.Contains(log, out[:]) {
		t.Error("the coordinator's log holds a hash")
	}
}

// Tried in every round, with their hashes in the log, they would fill the leader's link.
func TestPaymentsRestWhileTheirRangeIsPaused(t *testing.T) {
	for name, calledOff := range map[string]bool{"until it has moved": false, "until the move is called off": true} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.coordinatorLimits.LeastWindowBytes = 2000
			held := coins{s.coinAt(left)}
			for len(held) < 22 {
				held = append(held, s.coinBeside(held[0]))
			}
			a, m := s.open(held...), moveOf(1, held[0], left, right)
			s.copyRanges(m)
			s.orderMove(left, m, protocol.Paused)
			parcels := s.parcels
			round := func() { a.commit(); a.talk(left, right); s.parcels = nil }
			var swaps []protocol.Swap
			for _, in := range held {
				swaps = append(swaps, a.payment(coins{in}, nil))
			}
			a.submit(swaps[1:]...)
			for began := s.now; s.now-began < timing.Repeat; {
				round()
			}
			if retries := describe(a).Coordinator.Retries; int(retries) != len(swaps)-1 {
				t.Fatalf("%d payments failed %d attempts", len(swaps)-1, retries)
			}
			wait := timing.RoundTrip
			if s.parcels = parcels; calledOff {
				s.orderMove(left, m, protocol.CalledOff)
				wait = timing.Repeat
			} else {
				s.carry()
			}
			a.submit(swaps[0])
			for began := s.now; s.now-began < wait; {
				round()
			}
			log := bytes.Join(s.logs[0], nil)
			for _, swap := range swaps {
				if s.expect(swap, protocol.Confirmed); bytes.Contains(log, swap.Inputs[0][:]) {
					t.Fatal("the coordinator's log holds a hash")
				}
			}
		})
	}
}
