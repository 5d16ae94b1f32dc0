package dispatch

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/route"
)

// sharedLeader has two validators send to a leader that starts so many payments in each step, oldest first.
// The first has sent it little, until a failover of one second brings it a third of the load.
// It returns the longest wait at each, and the most that waited at the leader.
func sharedLeader(perStep int) (longest [2]time.Duration, most int) {
	const step, peak, way, commit = route.WatchInterval, 800, 1, 3 // the last two in steps
	type sent struct {
		since time.Duration
		from  int
	}
	var outboxes [2]outbox
	var queue []sent
	arriving, answers := map[time.Duration][]sent{}, map[time.Duration][]sent{}
	add := func(to, n int, now, age time.Duration) {
		c := &call{madeAt: now, age: age, answered: make([]bool, n)}
		for i := range n {
			outboxes[to].add(c, i)
		}
	}
	const failsAt, electedAt = 10 * time.Second, 11 * time.Second
	for now := step; now < 40*time.Second; now += step {
		share := peak / 100
		if now >= failsAt {
			share = peak / 3
		}
		add(0, share, now, 0)
		add(1, peak-share, now, 0)
		if now >= failsAt && now < electedAt {
			continue
		}
		queue = append(queue, arriving[now]...)
		slices.SortStableFunc(queue, func(a, b sent) int { return cmp.Compare(a.since, b.since) })
		n := min(perStep, len(queue))
		answers[now+commit*step], queue, most = queue[:n:n], queue[n:], max(most, len(queue))
		for i := range outboxes {
			o := &outboxes[i]
			if now == electedAt {
				o.renew()
			}
			if len(queue) > perStep {
				o.supplied(now, now-queue[perStep].since)
			}
			for _, p := range answers[now] {
				if p.from == i {
					o.answered(now, true)
					longest[i] = max(longest[i], now-p.since)
				}
			}
			o.tick(now)
			o.release(func(c *call, _ int) { arriving[now+way*step] = append(arriving[now+way*step], sent{c.since(), i}) })
		}
	}
	return longest, most
}

// Its own payments are the leader's oldest, so the age of those would never tell it that it holds older ones than the others.
func TestAValidatorThatHoldsTheOldestPaymentsIsNotKeptToItsPastRate(t *testing.T) {
	for _, perStep := range []int{820, 880, 1000} {
		if longest, most := sharedLeader(perStep); slices.Max(longest[:]) > 2*time.Second || most > 10*perStep {
			t.Errorf("with %d started in a step, the longest waits were %v, and %d waited at the leader", perStep, longest, most)
		}
	}
}
