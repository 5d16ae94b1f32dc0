//go:build long

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The leader has no witness, as when its followers are still loading their state. It settles nothing, and goes on telling validators of its queue.
func TestACoordinatorThatSettlesNothingDelaysOnlyItsOwnPayments(t *testing.T) {
	stage(t, setting{load: namedLoad}, func(s scene) {
		stuck, others, longest := true, 0, time.Duration(0)
		s.load.settled = func(swap *protocol.Swap, wait time.Duration) {
			if s.plan.layout.HomeOf(&swap.Tag) != 0 {
				others, longest = others+1, max(longest, wait)
			}
		}
		filter := s.Filter
		s.Filter = func(from, to protocol.Node, frame []byte) bool {
			lost := stuck && from.Role == protocol.Coordinator && from.Group == 0 && protocol.KindOf(frame) == protocol.KindTestimony
			return !lost && (filter == nil || filter(from, to, frame))
		}
		s.pass(8 * time.Second)
		during := others
		stuck = false
		s.pass(20 * time.Second)
		s.require(during >= (s.plan.layout.Coordinators-1)*7*timedRate/2 && longest < waitLimit, "%d of the other's payments settled meanwhile, and one waited %v", during, longest)
	})
}
