//go:build long || tooling

package sender

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestProvidersShareTheSurvivingValidators(t *testing.T) {
	for _, perSite := range []int{1, 3} {
		for _, busy := range []float64{0.4, 0.52} { // the survivors are then 67% and 87% busy
			t.Run(fmt.Sprint(perSite, " a site, ", busy, " busy"), func(t *testing.T) {
				p := newPeak(perSite, busy)
				p.run(2*time.Second, peakPerTick)
				lose := func(lost bool) {
					for _, v := range p.validators {
						v.lost = lost && (v.site == 1 || v.site == 2)
					}
				}
				lose(true)
				p.leader, p.leadsFrom = 3, p.now+500*time.Millisecond
				p.run(10*time.Second, peakPerTick)
				p.run(2*time.Second, 0)

				var tails []time.Duration
				var longest time.Duration
				for second := range 12 {
					waits := p.waits[second]
					if slices.Sort(waits); len(waits) != peakPerSecond {
						t.Fatalf("in second %d, %d payments settled", second, len(waits))
					}
					tails, longest = append(tails, waits[len(waits)*99/100]), max(longest, waits[len(waits)-1])
				}
				work := float64(p.verified) / float64(12*peakPerSecond)
				t.Logf("longest %v, %.3f checks a payment, each second's p99 %v", longest, work, tails)
				if longest > 1200*time.Millisecond || slices.Max(tails[5:]) > 300*time.Millisecond || work > 1.03 {
					t.Error("the survivors were overloaded")
				}
			})
		}
	}
}
