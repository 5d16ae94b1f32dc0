package backup

import (
	"testing"
	"time"
)

// twoSites has not learnt how far the sites' clocks are ahead.
type twoSites struct{ Nodes }

func (twoSites) SitesLead() (time.Duration, bool) { return 0, false }

func TestARecordSaysWhenTooFewSitesHaveToldTheTime(t *testing.T) {
	for _, few := range []bool{false, true} {
		withRig(t, func(r *rig) {
			var nodes Nodes = newWorld(r)
			if few {
				nodes = twoSites{nodes}
			}
			r.shipFrom(nodes, time.Hour)
			time.Sleep(10 * second)
			if got := !r.newest().ClocksCompared; got != few {
				t.Errorf("the record says %t, want %t", got, few)
			}
		})
	}
}
