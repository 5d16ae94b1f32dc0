//go:build long

package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Bug 75. Two sites return after two minutes, and make a majority only once their scarce processors have applied what they missed.
// Each seed takes minutes, so they run side by side.
func TestDoubtEndsInTimeAfterALateReturnWithScarceProcessors(t *testing.T) {
	for seed := range hardestSeeds(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := Run(seed, Options{Fault: fault.LateReturn, Size: mostSize, Load: mostLoad, Watch: time.Second})
			if t.Log(r.Recovery); r.Recovery.Doubt > patience {
				t.Errorf("doubt lasted %v after the majority's return", r.Recovery.Doubt)
			}
		})
	}
}
