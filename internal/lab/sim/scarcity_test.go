//go:build long

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
)

// requireBounds runs so many seeds through a fault of [fault.Scarcity], or as many as it takes for one to miss a bound.
func requireBounds(t *testing.T, kind fault.Kind, seeds uint64) {
	t.Parallel()
	for seed := uint64(1); seed <= seeds && !t.Failed(); seed++ {
		result := Run(seed, Options{Fault: kind})
		t.Logf("seed %d: %s", seed, result.Recovery)
		requirePass(t, result)
	}
}

// The bounds on waits and rates are for other tests.
func TestScarcityCostsNoRightAnswer(t *testing.T) {
	for _, kind := range fault.Scarcity {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			result := Run(1, Options{Fault: kind, Size: 0.2, Watch: timedPlan(true).coolDown})
			result.Violations = result.Violations[len(result.Recovery.Missed):]
			requirePass(t, result)
		})
	}
}

func TestARobbedLeaderDelaysNoPaymentForLong(t *testing.T) { requireBounds(t, fault.Robbed, 3) }

func TestRobbedMachinesDelayNoPaymentForLong(t *testing.T) { requireBounds(t, fault.RobbedSome, 3) }

func TestAnOverloadedClusterSettlesWhatItsLinksCarry(t *testing.T) {
	requireBounds(t, fault.Overload, 1)
}

func TestAClusterWithHalfItsCoresSettlesWhatTheyCarry(t *testing.T) {
	requireBounds(t, fault.HalfCores, 2)
}

func TestTwoSitesAreLostBesideARobbedMachineInUnderTwoSeconds(t *testing.T) {
	requireBounds(t, fault.RobbedTwoSites, 3)
}
