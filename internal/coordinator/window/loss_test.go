package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stepAmidLoss takes one coordinator from no load to its half of the payday peak, and returns the longest wait before a
// payment started. The paths have room for any load, but lose packets as the reference network does. A batch is hundreds
// of packets, so many wait for a resend, and hold up those behind them. The trips are like those of real processes.
func stepAmidLoss(seed uint64) (longest time.Duration) {
	const perTick, parcelBytes, resend, lossShare = 100, 2600, 60 * ms, 0.2 // 13 MB a second
	random := rand.New(rand.NewPCG(seed, 0))
	paths, trips := [...]Paths{Log, Shard(0), Shard(1)}, [...]time.Duration{42 * ms, 68 * ms, 68 * ms}
	start := time.Minute + time.Duration(random.Int64N(int64(time.Second)))
	q := New[time.Duration](Config{LeastBytes: 128 << 10}, start, Legacy{})
	q.Note(Conditions{IdleTrip: trips[0], Shards: 2})
	var flights []landing
	var lastLanding [len(paths)]time.Duration
	for now := start; now < start+10*time.Second; now += tick {
		slices.SortStableFunc(flights, func(a, b landing) int { return int(a.at - b.at) })
		for ; len(flights) > 0 && flights[0].at <= now; flights = flights[1:] {
			q.Land(flights[0].at, flights[0].Flight, flights[0].queued)
		}
		q.Add(now, slices.Repeat([]Payment[time.Duration]{{now, parcelBytes, Shard(0) | Shard(1)}}, perTick))
		started := q.Take(now, nil)
		if len(started) == 0 {
			continue
		}
		longest = max(longest, now-started[0])
		for i, path := range paths {
			at := now + trips[i] + time.Duration(random.Int64N(int64(tick/2)))
			for range min(i+1, 2) { // a shard's votes cross the network twice as often as an entry
				if random.Float64() < lossShare {
					at += resend
				}
			}
			lastLanding[i] = max(lastLanding[i], at)
			flights = append(flights, landing{q.Launch(now, path, len(started)*parcelBytes), lastLanding[i], lastLanding[i] - now - trips[i]})
		}
	}
	return longest
}

func TestLostPacketsAreNotTakenForAFullPath(t *testing.T) {
	var waits []time.Duration
	for seed := range uint64(200) {
		waits = append(waits, stepAmidLoss(seed))
	}
	slices.Sort(waits)
	late := len(waits) - slices.IndexFunc(append(waits, time.Hour), func(wait time.Duration) bool { return wait > time.Second })
	t.Logf("the longest wait is %v at the median and %v at worst; it passes a second in %d of %d runs", waits[len(waits)/2], waits[len(waits)-1], late, len(waits))
	if late > len(waits)/10 {
		t.Error("that is too many, on paths that have no queue")
	}
}
