package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// besideASlowQuorum offers a load, and after ten seconds the rated one. From then on the log and the shard answer in order, but 100 to 300 ms
// later however little is sent, and take that for a queue. It returns the longest wait before a payment started, from some time after that.
func besideASlowQuorum(firstShare, lateHeartbeats float64, from time.Duration) (longest time.Duration) {
	const perTick, idle, begins, slowsAt = 100, 50 * ms, time.Minute, time.Minute + 10*time.Second
	random := rand.New(rand.NewPCG(1, 0))
	q := New[time.Duration](Config{LeastBytes: 50 * paymentBytes, RatedPerSecond: perTick * paymentBytes * int(time.Second/tick)}, begins, Legacy{})
	var flights []landing
	var lastLanding [2]time.Duration
	for now := begins; now < slowsAt+time.Minute; now += tick {
		slices.SortStableFunc(flights, func(a, b landing) int { return int(a.at - b.at) })
		for ; len(flights) > 0 && flights[0].at <= now; flights = flights[1:] {
			q.Land(flights[0].at, flights[0].Flight, flights[0].queued)
		}
		offered, extra, heartbeat := int(firstShare*perTick), time.Duration(0), idle
		if now >= slowsAt {
			if offered, extra = perTick, 100*ms+time.Duration(random.Int64N(int64(200*ms))); random.Float64() < lateHeartbeats {
				heartbeat += 60 * ms
			}
		}
		if now%(60*ms) == 0 {
			q.Note(Conditions{IdleTrip: idle, FollowerTrip: heartbeat, Shards: 1})
		}
		q.Add(now, slices.Repeat([]Payment[time.Duration]{{now, paymentBytes, Shard(0)}}, offered))
		started := q.Take(now, nil)
		if len(started) > 0 && now >= slowsAt+from {
			longest = max(longest, now-started[0])
		}
		for i, path := range [...]Paths{Log, Shard(0)} {
			trip := idle + time.Duration(i)*idle/2
			lastLanding[i] = max(lastLanding[i], now+trip+extra)
			flights = append(flights, landing{q.Launch(now, path, len(started)*paymentBytes), lastLanding[i], lastLanding[i] - now - trip})
		}
	}
	return longest
}

// Bug 4200.
func TestASlowQuorumDoesNotSlowTheUsualLoad(t *testing.T) {
	for _, lateHeartbeats := range []float64{0, 0.4} {
		if wait := besideASlowQuorum(1, lateHeartbeats, 0); wait > 500*ms {
			t.Errorf("with %.1f of the heartbeats late, a payment waited for %v", lateHeartbeats, wait)
		}
	}
}

func TestALoadThatRisesToTheRatingBesideASlowQuorumIsCarried(t *testing.T) {
	if wait := besideASlowQuorum(0.4, 0, 30*time.Second); wait > 500*ms {
		t.Errorf("after half a minute a payment still waited for %v", wait)
	}
}

// Heartbeats show this queue, so the usual load gives way to it.
func TestLinksThatAllThinLeaveNoLastingQueue(t *testing.T) {
	r := newRig(1, 10_000)
	r.heartbeats = true
	r.offer(10_000, 10*time.Second)
	r.perSecond = 7_000
	r.offer(10_000, 30*time.Second)
	r.forget()
	if r.offer(10_000, 10*time.Second); r.longestQueue > 150*ms {
		t.Errorf("the link's queue is still %v", r.longestQueue)
	}
}
