//go:build long

package sim

import (
	"slices"
	"testing"
	"time"
)

// Bugs 63 and 1343.
func TestAWeakSiteIsNotHandedTheLeadAgain(t *testing.T) {
	stage(t, setting{load: peakLoad, processors: true}, func(s scene) {
		group := s.cluster.groups[0]
		weak := group[slices.IndexFunc(group, (*node).leads)]
		weak.Processor.BytesPerSecond /= 2
		s.pass(5 * time.Second)
		s.require(!weak.leads(), "it never made way")
		s.require(!s.RunUntil(90*time.Second, weak.leads), "it leads again at %v", s.Now())
	})
}
