package coordinator

import (
	"testing"
	"time"
)

func TestGateRefusesOverloadButNotABacklog(t *testing.T) {
	const step, capacity = 10 * time.Millisecond, 1000 // payments in a step
	var g gate
	var now time.Duration
	atWork := 0
	offer := func(each int, span time.Duration, stalled bool) (refused int) {
		for end := now + span; now < end; now += step {
			for range each {
				if g.admits(now, atWork) {
					atWork++
				} else {
					refused++
				}
			}
			done := min(atWork, capacity)
			if stalled {
				done /= 4
			}
			atWork, g.left = atWork-done, g.left+done
			g.watch(now, atWork, stalled)
		}
		return refused
	}

	offer(capacity/2, 5*time.Second, false)
	atWork += 80 * capacity // as after a failover
	if refused := offer(capacity/2, 5*time.Second, false); refused > 0 {
		t.Fatalf("%d payments were refused behind a backlog", refused)
	}
	if offer(2*capacity, 10*time.Second, false); atWork > 50*capacity || atWork < capacity {
		t.Fatalf("under overload %d payments are at work", atWork)
	}
	offer(capacity/2, 2*time.Second, false)
	if refused := offer(capacity/2, 10*time.Second, true); refused > 0 {
		t.Fatalf("%d payments were refused because of a stalled shard", refused)
	}
}
