//go:build long || tooling

package sender

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// Trap 42: a provider's own full link looks like five slow sites.
func TestTrap42ThinUplinkRecoversFromAnOutage(t *testing.T) {
	const perSecond = 2000
	for _, refusal := range []api.Reason{unavailable, stalled, 0} {
		t.Run(fmt.Sprint(refusal), func(t *testing.T) {
			m := thinModel(perSecond * len(purchase) * 24 / 10)
			m.run(5*time.Second, perSecond, purchase)
			working := m.judge
			m.judge = func(string, []byte) api.Reason { return refusal }
			m.run(25*time.Second, perSecond, purchase)
			m.judge = working
			m.run(55*time.Second, perSecond, purchase)
			before, from := m.uplink.carried, m.clock
			m.run(5*time.Second, perSecond, purchase)
			load := float64(m.uplink.carried-before) / float64(5*perSecond*len(purchase))
			m.run(time.Second, 0)
			wait, _ := m.worst(t, purchase)
			t.Logf("longest wait %v, %.2f copies a payment, and in the end %.2f times the usual load", wait, m.copiesPerPayment(), load)
			if m.expectPromptFrom(t, from, from+5*time.Second); load > 1.05 || wait > 55*time.Second {
				t.Error("it did not recover")
			}
			if copies := m.copiesPerPayment(); copies > 1.6 {
				t.Errorf("sent %.2f copies of each payment", copies)
			}
		})
	}
}
