package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// A probe is the oldest payment, and may be the first copy to reach a new leader.
func TestAProbeCarriesItsPaymentsAge(t *testing.T) {
	m := newModel()
	m.judge = func(string, []byte) api.Reason { return 0 }
	m.pay(ordinary, Never)
	for began, other := m.clock, m.sites[1]; m.clock < began+time.Second; {
		if m.run(TickInterval, 0); len(other.batches) > 0 {
			if age := time.Duration((<-other.batches).AgeMs) * time.Millisecond; age != m.clock-TickInterval-began {
				t.Errorf("a probe that left after %v says that it is %v old", m.clock-TickInterval-began, age)
			}
			return
		}
	}
	t.Error("no probe was sent")
}
