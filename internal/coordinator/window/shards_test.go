package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// amongManyShards offers 5,000 payments a second, each of which touches four of the shards, as far as half a second's credit goes. Every shard's votes take 120 ms longer
// than the log, for the way. After five seconds, the first shard takes as long over a flight as slow says, and does one at a time.
// It returns the longest wait before a payment started, by whether it touches that shard, and the most of that shard's payments that waited.
func amongManyShards(shards int, slow func(since time.Duration, payments int) time.Duration) (longest [2]time.Duration, mostWaiting int) {
	const perTick, idle, begins, slowsAt = 100, 50 * ms, time.Minute, time.Minute + 5*time.Second
	const rated = perTick * paymentBytes * int(time.Second/tick)
	type item struct {
		dueAt time.Duration
		paths Paths
	}
	random := rand.New(rand.NewPCG(1, 0))
	q := New[item](Config{LeastBytes: 20 * paymentBytes, RatedPerSecond: rated}, begins, Legacy{Usual: rated})
	q.Note(Conditions{IdleTrip: idle, FollowerTrip: idle, Shards: shards})
	var flights []landing
	var freeAt time.Duration
	for now, nextDue := begins, begins; now < slowsAt+30*time.Second; now += tick {
		slices.SortStableFunc(flights, func(a, b landing) int { return int(a.at - b.at) })
		for ; len(flights) > 0 && flights[0].at <= now; flights = flights[1:] {
			q.Land(flights[0].at, flights[0].Flight, flights[0].queued)
		}
		for refused := q.Overflowing(now); nextDue <= now && q.Waiting(now, 1)[0] < rated/2; nextDue += tick {
			var due []Payment[item]
			for range perTick {
				var paths Paths
				for range usualHashes {
					paths |= Shard(uint16(random.IntN(shards)))
				}
				if paths&refused == 0 {
					due = append(due, Payment[item]{item{nextDue, paths}, paymentBytes, paths})
				}
			}
			q.AddFrom(0, nextDue, due)
		}
		started := q.Take(now, nil)
		byShard := make([]int, shards)
		for _, p := range started {
			touches := int(p.paths & Shard(0) / Shard(0))
			longest[touches] = max(longest[touches], now-p.dueAt)
			for shard := range byShard {
				byShard[shard] += int(min(p.paths&Shard(uint16(shard)), 1))
			}
		}
		flights = append(flights, landing{q.Launch(now, Log, len(started)*paymentBytes), now + idle, 0})
		for shard, n := range byShard {
			var queued time.Duration
			if shard == 0 && now >= slowsAt {
				freeAt = max(freeAt, now) + slow(max(freeAt, now)-slowsAt, n)
				queued = freeAt - now
			}
			flights = append(flights, landing{q.Launch(now, Shard(uint16(shard)), n*paymentBytes), now + idle + 120*ms + queued, queued})
		}
		mostWaiting = max(mostWaiting, q.Bytes()/paymentBytes)
	}
	return longest, mostWaiting
}

// The shard is usually sent about 750 payments a second if it is one of 25. One of eight gets 2,070, so what may wait for it is more than the credit.
func TestOneShardOfManyHoldsUpOnlyItsOwnPayments(t *testing.T) {
	for name, c := range map[string]struct {
		shards, mostWaiting int
		slow                func(since time.Duration, payments int) time.Duration
		mostOwn             time.Duration
	}{
		"it is well": {25, 1500, func(time.Duration, int) time.Duration { return 0 }, 0},
		"it has no leader for 0.9 s in every 5": {25, 1500, func(since time.Duration, _ int) time.Duration {
			return max(900*ms-since%(5*time.Second), 0)
		}, 600 * ms},
		"it carries two thirds of its load": {25, 1500, func(_ time.Duration, payments int) time.Duration {
			return time.Duration(payments) * time.Second / 500
		}, 4 * time.Second},
		"so does one of eight": {8, 4000, func(_ time.Duration, payments int) time.Duration {
			return time.Duration(payments) * time.Second / 1380
		}, 4 * time.Second},
	} {
		longest, waiting := amongManyShards(c.shards, c.slow)
		t.Logf("%s: other payments waited up to %v and its own %v; at most %d waited", name, longest[0], longest[1], waiting)
		if longest[0] > 2*tick || longest[1] > c.mostOwn || waiting > c.mostWaiting {
			t.Errorf("%s: want at most %v, %v and %d", name, 2*tick, c.mostOwn, c.mostWaiting)
		}
	}
}
