//go:build long || race

package transfer_test

import (
	"testing"
	"time"
)

// The link's buffer holds 50 ms, so that is what unpaced fetching would cost, at the least.
func TestFetchingTakesOnlyWhatLiveTrafficLeaves(t *testing.T) {
	for _, c := range []race{
		{groups: 1, linkBytesPerSecond: 12e6, liveShare: 66},
		{groups: 6, linkBytesPerSecond: 12e6, liveShare: 66},
		{groups: 1, linkBytesPerSecond: 120e6, liveShare: 20},
		{groups: 6, linkBytesPerSecond: 120e6, liveShare: 66},
		{groups: 6, linkBytesPerSecond: 40e6, liveShare: 50, apart: 2 * time.Second},
	} {
		if used, median, p99 := c.run(t); used < 0.7 || median > 15*time.Millisecond || p99 > 45*time.Millisecond {
			t.Errorf("%+v is too slow, or delays live traffic too much", c)
		}
	}
}
