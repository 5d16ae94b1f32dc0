package story

import (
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
