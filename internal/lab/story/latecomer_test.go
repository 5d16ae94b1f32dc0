package story

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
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

// The leader is paused first, so that its followers' last heartbeats wait for it.
func TestAPaymentThatIsFirstSentAfterItsExpiryIsNotConfirmedAfterAPause(t *testing.T) {
	for _, pause := range []time.Duration{6 * time.Second, 9 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			r := newCluster(t)
			r.expectAnswer("the first payment", r.passOn(0, 0, r.trueTime().Add(10*time.Second)), protocol.Confirmed)
			late := r.passOn(1, 0, r.trueTime().Add(2*time.Second))
			if !r.member(coordinatorA).Report().Leads() {
				t.Fatal("site a does not lead")
			}
			r.Host(coordinatorA).Pause()
			r.World.Run(120 * time.Millisecond)
			for site := range protocol.Site(protocol.Sites) {
				r.Host(coordinatorA.At(site)).Pause()
			}
			r.World.Run(pause)
			r.Host(validator).Do(func() {
				r.Host(validator).Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{late}, func(int, protocol.Answer) {}, nil)
			})
			r.World.Run(200 * time.Millisecond)
			for site := range protocol.Site(protocol.Sites) {
				r.Host(coordinatorA.At(site)).Resume()
			}
			r.World.Run(10 * time.Second)
			r.expectAnswer("the late payment", late, protocol.Expired)
		})
	}
}
