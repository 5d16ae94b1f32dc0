package timing

import (
	"math"
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	for failures, want := range map[int]time.Duration{-1: 3, 0: 3, 1: 6, 2: 12, 3: 20, math.MaxInt: 20} {
		if got := Backoff(3, 20, failures); got != want {
			t.Errorf("after %d failures the wait is %d, and should be %d", failures, got, want)
		}
	}
}
