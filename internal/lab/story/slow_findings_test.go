//go:build long && findings

package story

import (
	"fmt"
	"testing"
)

// About one seed in sixty loses a sound leader, and then misses the 30 s. Which ones do changes with the code, so this looks for the first.
func TestASlowClusterSettlesInTimeWithEverySeed(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 1000 && t.Run(fmt.Sprint(clusterSeed), TestSlowClusterIsSlowNotStopped); clusterSeed++ {
	}
}
