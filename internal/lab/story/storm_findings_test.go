//go:build findings

package story

import (
	"testing"
	"time"
)

// Bug 105. Every group always has three replicas running, but no leader lives for long enough to finish a batch.
func TestDoubtEndsThoughEveryNewLeaderIsKilled(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 10; clusterSeed++ { // in about one of three, the leaders happen to live for long enough
		r := newGatheredCluster(t)
		if doubt := r.doubtBeside(func() { r.killEachLeader(20*time.Millisecond, 32*time.Second) }); doubt > 30*time.Second {
			t.Fatalf("seed %d: a payment waited %v", clusterSeed, doubt)
		}
	}
}
