package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestALeaderThatDoesNotKnowTheTimeAdmitsNothing(t *testing.T) {
	s := newStage(t)
	first, second := s.coinAt(left), s.coinAt(left)
	a := s.open(first, second)
	s.settle(a)
	late, timely := a.payment(coins{first}, nil), a.payment(coins{second}, nil)
	timely.Expiry++
	s.agreed = 0
	a.submit(late, timely)
	s.settle(a)
	s.expect(late)
	s.expect(timely)
	s.agreed = timely.Expiry
	s.settle(a)
	s.expect(late, protocol.Expired)
	s.expect(timely, protocol.Confirmed)
}
