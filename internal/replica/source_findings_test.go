//go:build long && findings

package replica

import (
	"testing"
	"time"
)

// Once it is nearly level, the leader pushes it the rest at once. It then falls behind by more than the leader pushes, and has to pull again.
func TestAFollowerWithLittleToSpareStaysLevel(t *testing.T) {
	const missed = 5 * time.Second
	g, load, behind := busyFollower(t, missed)
	load(8 * missed)
	for range 10 {
		g.require(behind() < 50, "it is %d entries behind", behind())
		load(time.Second)
	}
}
