//go:build findings

package leadership

import (
	"testing"
	"time"
)

// Bug 1344. TestPatienceWithAThirdLeaderEnds demands the opposite.
func TestAThirdSlowLeaderIsReplacedInTime(t *testing.T) {
	if !complainsOfAThirdLeader(func(*rig) {}) {
		t.Error("we do not complain")
	}
}

// Bug 1345. TestLinksThatKeepFreezingAreAllowedForInBetween demands the opposite.
func TestLinksThatHaveJustStoppedFreezingDelayNoFailover(t *testing.T) {
	s := afterTwoFreezes()
	s.says[0] = nil
	if took := s.until(time.Minute, Stand); took > time.Second {
		t.Errorf("it stood after %v", took)
	}
}
