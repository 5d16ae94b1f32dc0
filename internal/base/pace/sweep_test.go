package pace

import (
	"testing"
	"time"
)

func TestSweepReachesEveryPartWithinTenMinutesAndNeverMuchAtOnce(t *testing.T) {
	const parts, coins = 1 << 14, 800_000_000
	var sweep Sweep
	seen := map[int]bool{}
	for now := time.Hour; now < time.Hour+9*time.Minute; now += MaxSweepStep {
		due := 0
		for part := range sweep.Due(now, parts, coins) {
			seen[part], due = true, due+1
		}
		if due > parts/400 {
			t.Fatalf("%d parts were due at once", due)
		}
	}
	if round := sweep.Round(); (round - longestRound).Abs() > 2*MaxSweepStep {
		t.Errorf("it says that a round took %v", round)
	}
	if len(seen) != parts {
		t.Errorf("%d of %d parts were checked", len(seen), parts)
	}
}
