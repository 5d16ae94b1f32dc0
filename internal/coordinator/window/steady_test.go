package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// onNoisyHosts offers the rated load to a new queue, beginning with some backlog. The log and three shards have room for any load, but
// each flight takes 50 to 250 ms longer than an idle one, and a path now and then stops for 300 ms. A fifth of the heartbeats are late.
// It returns by how much the longest wait before a payment started exceeds that backlog, and when the queue first became empty.
func onNoisyHosts(seed uint64, legacy Legacy, backlog time.Duration) (added, drained time.Duration) {
	const idle, begins = 50 * ms, time.Minute
	random := rand.New(rand.NewPCG(seed, 0))
	paths := [...]Paths{Log, Shard(0), Shard(1), Shard(2)}
	q := New[time.Duration](Config{LeastBytes: 50 * paymentBytes, RatedPerSecond: noisyLoad}, begins, legacy)
	offer := func(at time.Duration) {
		q.Add(at, slices.Repeat([]Payment[time.Duration]{{at, paymentBytes, Shard(0) | Shard(1) | Shard(2)}}, noisyPerTick))
	}
	for at := begins - backlog; at < begins; at += tick {
		offer(at)
	}
	var flights []landing
	var lastLanding [len(paths)]time.Duration
	drained = time.Hour
	for now := begins; now < begins+10*time.Second; now += tick {
		slices.SortStableFunc(flights, func(a, b landing) int { return int(a.at - b.at) })
		for ; len(flights) > 0 && flights[0].at <= now; flights = flights[1:] {
			q.Land(flights[0].at, flights[0].Flight, flights[0].queued)
		}
		if now%(60*ms) == 0 {
			q.Note(Conditions{IdleTrip: idle, FollowerTrip: idle + time.Duration(random.IntN(5)/4)*60*ms, Shards: len(paths) - 1})
		}
		offer(now)
		started := q.Take(now, nil)
		if q.Empty() {
			drained = min(drained, now-begins)
		}
		if len(started) == 0 {
			continue
		}
		added = max(added, now-started[0]-backlog)
		for i, path := range paths {
			trip, extra := idle+time.Duration(min(i, 1))*idle/2, 50*ms+time.Duration(random.Int64N(int64(200*ms)))
			if random.IntN(100) == 0 {
				extra += 300 * ms
			}
			lastLanding[i] = max(lastLanding[i], now+trip+extra)
			flights = append(flights, landing{q.Launch(now, path, len(started)*paymentBytes), lastLanding[i], lastLanding[i] - now - trip})
		}
	}
	return added, drained
}

const (
	noisyPerTick = 100
	noisyLoad    = noisyPerTick * paymentBytes * int(time.Second/tick)
)

func TestOnNoisyHostsTheFirstSecondsCarryTheLoad(t *testing.T) {
	for name, c := range map[string]struct {
		legacy             Legacy
		backlog, mostAdded time.Duration
	}{
		"a new leader":     {Legacy{Usual: noisyLoad}, 900 * ms, 100 * ms},
		"a step from idle": {Legacy{}, 0, 400 * ms},
	} {
		var added, drained [20]time.Duration
		for seed := range added {
			added[seed], drained[seed] = onNoisyHosts(uint64(seed), c.legacy, c.backlog)
		}
		slices.Sort(added[:])
		slices.Sort(drained[:])
		t.Logf("%s: the windows added %v at the median and %v at most; the backlog went after %v and %v", name, added[10], added[19], drained[10], drained[19])
		if added[19] > c.mostAdded || drained[19] > 5*time.Second {
			t.Errorf("%s: want at most %v, and five seconds", name, c.mostAdded)
		}
	}
}
