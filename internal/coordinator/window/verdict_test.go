package window

import (
	"testing"
	"time"
)

// Bug 480.
func TestAQueueThatGrowsIsOverloadedThoughItsLeaderIsGatheringSpeed(t *testing.T) {
	var v Verdict
	for now := time.Duration(0); now < 2*time.Second; now += tick {
		if v.Overloaded(time.Minute+now, time.Minute-10*now, 1000+int(now/ms)) {
			return
		}
	}
	t.Error("nothing is refused")
}
