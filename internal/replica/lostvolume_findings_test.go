//go:build findings

package replica

import "testing"

// Bug 1681.
func TestAWipedReplicaVotesThoughAVolumeIsLostEverywhere(t *testing.T) {
	g := longHistory(t)
	g.loseEverywhere(g.nodes...)
	g.wipe(g.e)
	g.awaitHealth(fillTime, g.e)
}
