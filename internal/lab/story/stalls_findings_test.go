//go:build findings

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestPaymentsGoOnBesideAShardThatStaysAway(t *testing.T) {
	const limit = 5
	s := newStage(t)
	s.coordinatorLimits.UnsealedOutcomes = limit
	a := s.open()
	a.submit(a.payment(coins{s.coinAt(third)}, nil))
	for range 4 * limit {
		s.agreed += windowSeconds / limit
		s.run([]int{left, right}, a)
		p := a.payment(coins{s.coinAt(left)}, nil)
		a.submit(p)
		s.run([]int{left, right}, a)
		s.expect(p, protocol.InputAbsent)
	}
}
