//go:build findings

package leadership

import "testing"

// Bug 1344. TestPatienceWithAThirdLeaderEnds demands the opposite.
func TestAThirdSlowLeaderIsReplacedInTime(t *testing.T) {
	if !complainsOfAThirdLeader(func(*rig) {}) {
		t.Error("we do not complain")
	}
}
