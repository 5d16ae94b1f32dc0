package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// Three times what the cluster has credit for comes due for fifteen seconds, and for five of them it refuses everything unrationed, as while its leaders change.
func TestRefusedPaymentsGoBeforeNewerOnesThatWaitForCredit(t *testing.T) {
	const creditPerTick, offeredPerTick = 2, 30
	m := newModel()
	began := m.clock
	refuses := func() bool { return m.clock > began+2*time.Second && m.clock < began+7*time.Second }
	m.judge = func(string, []byte) api.Reason {
		if refuses() {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	for ; m.clock < began+15*time.Second || m.counters.Pending.Load() > 0; m.clock += TickInterval {
		for i := 0; i < offeredPerTick && m.clock < began+15*time.Second; i++ {
			m.pay(ordinary, Never)
		}
		for _, s := range m.sites {
			if m.serve(s); !refuses() {
				s.credit = s.carried + creditPerTick
			}
		}
		m.Tick(m.clock)
	}
	var newest, passed time.Duration
	for _, r := range m.results[ordinary[0]] {
		newest = max(newest, r.at-r.wait)
		passed = max(passed, newest-(r.at-r.wait))
	}
	t.Log(passed); w, _ := m.worst(t, ordinary); t.Log(w); if passed > 2*longestHold {
		t.Errorf("a payment is passed by one that came %v later", passed)
	}
}
