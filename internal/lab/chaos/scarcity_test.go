//go:build long

package chaos

import "testing"

func TestPromisesHoldBesideRobbedMachinesAndUnderOverload(t *testing.T) {
	result := mustPass(t, func(o Options) (Result, error) {
		return runLocal(t.Context(), o, func(s *script) {
			for _, episode := range scarcities {
				episode(s)
				s.awaitHealth()
			}
		})
	})
	if result.Faults < len(scarcities) {
		t.Errorf("the history has only %d faults", result.Faults)
	}
}
