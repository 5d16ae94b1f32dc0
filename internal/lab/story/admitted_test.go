package story

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// A payment is admitted, and waits for a rival that is in doubt at a shard which is away. So do many payments of a client with no money.
// Its sender never stops sending it, and no leader fails. The shard returns after its expiry, and the rival is rejected.
func TestAnAdmittedPaymentRunsToItsEndHoweverManyOthersWait(t *testing.T) {
	for name, others := range map[string]int{"few others": 5, "many others": 50} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.coordinatorLimits.LeastWindowBytes = 25 * 90
			in, staged := s.coinAt(right), s.coinAt(left)
			a := s.open(in)
			outage := func() {
				s.run([]int{left, right}, a)
				a.intercept(third)
			}
			a.submit(a.payment(coins{in, s.coinAt(third)}, coins{s.coinAt(right)}), a.payment(coins{s.coinAt(third)}, coins{staged}))
			for range others {
				a.submit(a.payment(coins{staged}, coins{s.coinAt(left)}))
			}
			outage()
			outage()

			honest, before := a.payment(coins{in}, coins{s.coinAt(right)}), describe(a).Coordinator.InDoubt
			a.submit(honest)
			a.commit()
			if describe(a).Coordinator.InDoubt == before {
				s.expect(honest, protocol.ShardStalled) // it may be refused, so long as it is not admitted first
				return
			}
			for s.agreed <= honest.Expiry+5 {
				s.agreed += 5
				outage()
				a.submit(honest)
			}
			s.run([]int{left, right, third}, a)
			s.settle(a)
			if got := s.answers[honest.Tag]; slices.Contains(got, protocol.Expired) || !slices.Contains(got, protocol.Confirmed) {
				t.Errorf("an admitted payment got the answers %v, where %d is confirmed and %d is expired", got, protocol.Confirmed, protocol.Expired)
			}
		})
	}
}
