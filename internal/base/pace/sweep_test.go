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

func TestNoFlippedBitStopsASweepOrMakesItEndless(t *testing.T) {
	const parts = 20
	for bit := range 64 {
		for _, sweep := range []Sweep{{earned: 1 << bit}, {at: 1 << bit}} {
			checked := 0
			for now := time.Second; now <= time.Minute; now += MaxSweepStep {
				for range sweep.Due(now, parts, 0) {
					if checked++; checked > 4*parts {
						t.Fatalf("after a flip of bit %d, the sweep does not end", bit)
					}
				}
			}
			if checked < parts {
				t.Fatalf("after a flip of bit %d, the sweep checked %d parts in a minute", bit, checked)
			}
		}
	}
}
