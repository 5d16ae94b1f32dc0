//go:build findings

package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// Bug 1344. TestPatienceWithAThirdLeaderEnds demands the opposite.
func TestAThirdSlowLeaderIsReplacedInTime(t *testing.T) {
	if !complainsOfAThirdLeader(func(*rig) {}) {
		t.Error("we do not complain")
	}
}

// Bug 1345.
func TestSlowLinksThatAreJustOverDelayNoFailover(t *testing.T) {
	if took := standsAfterSlowLinks(5 * time.Second); took > timing.Failover {
		t.Errorf("it stood after %v", took)
	}
}
