package story

import (
	"bytes"
	"testing"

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
			if len(prepare.Shares) > 0 {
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
