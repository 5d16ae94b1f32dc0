package window

import (
	"testing"
	"time"
)

// A usual router holds 80 ms. The followers' round trips are longer than the leader's, which hides some of its queue.
func TestAFullLinkIsKeptBusyWithinWhatItsRouterHolds(t *testing.T) {
	r := warmRig(1)
	r.heartbeats, r.noise = true, 20*ms
	r.offer(10_000, time.Second)
	r.offer(70_000, time.Second) // 60,000 more than usual, which the link could clear in 4 s
	r.forget()
	if r.offer(10_000, 3300*ms); r.longestQueue > 80*ms || r.waiting() {
		t.Errorf("the link's queue reached %v; payments still wait: %t", r.longestQueue, r.waiting())
	}
}

func TestOnlyAQueueOfTheLeadersOwnMakesItsLinkFull(t *testing.T) {
	for name, c := range map[string]struct {
		late, trip, idle, lasts time.Duration
		full                    bool
	}{
		"a queue":                {0, 90 * ms, 50 * ms, time.Second, true},
		"jitter":                 {0, 55 * ms, 50 * ms, time.Second, false},
		"a delay that all share": {0, 200 * ms, 210 * ms, time.Second, false},
		"a want of cores":        {30 * ms, 90 * ms, 50 * ms, time.Second, false},
		"a longer way":           {0, 90 * ms, 50 * ms, time.Minute, false},
	} {
		var u uplink
		u.watch(0, tick, 0, Conditions{IdleTrip: 50 * ms, FollowerTrip: 40 * ms})
		for now := tick; now <= c.lasts; now += tick {
			u.watch(now, tick, c.late, Conditions{IdleTrip: c.idle, FollowerTrip: c.trip})
		}
		if full := c.lasts < u.fullUntil; full != c.full {
			t.Errorf("%s: the link counts as full: %t", name, full)
		}
	}
}
