package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A client's own payments become blocked during a short outage. The outage ends, and the client then keeps their coins
// locked with doomed payments at the other coordinator. Their ranks must still get them an outcome.
func TestDoomedPaymentsCannotKeepManyBlockedOnesInDoubt(t *testing.T) {
	for name, blocked := range map[string]int{"few": 5, "many": 50} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.coordinatorLimits.LeastWindowBytes = 25 * 90
			var own coins
			for range blocked {
				own = append(own, s.coinAt(left))
			}
			a := s.open(own...)
			s.coordinatorLimits.LeastWindowBytes = 1 << 20 // so that its doomed payments start at once
			attacker := s.elect(1)
			attacker.submit(attacker.payment(append(coins{s.coinAt(third)}, own...), nil))
			attacker.commit()
			attacker.talk(left, right)
			for _, coin := range own {
				a.submit(a.payment(coins{coin}, coins{s.coinAt(left)}))
			}
			s.run([]int{left, right}, a, attacker)

			began := s.now
			for describe(a).Coordinator.InDoubt > 0 && s.now-began < 2*time.Minute {
				attacker.talk(third) // as [leader.jam] does, with a payment for each coin
				attacker.commit()
				var doomed []protocol.Swap
				for _, coin := range own {
					doomed = append(doomed, attacker.payment(coins{coin, s.coinAt(third)}, nil))
				}
				attacker.submit(doomed...)
				attacker.talk(left)
				a.round()
			}
			if took := s.now - began; took > 30*time.Second {
				t.Errorf("%v after the outage, %d payments are in doubt", took, describe(a).Coordinator.InDoubt)
			}
		})
	}
}
