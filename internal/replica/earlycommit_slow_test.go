//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
)

func TestRandomFaultsWithEarlyCommits(t *testing.T) {
	for i := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, *firstSeed+i, smallLimits)
			g.keepWantingEarlyCommits(g.nodes...)
			g.injectRandomFaults(i%2 == 0)
		})
	}
}
