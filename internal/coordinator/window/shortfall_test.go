package window

import (
	"testing"
	"time"
)

// blamedAfter offers a load until the group is found short, and returns how long that took, or the limit.
func (r *rig) blamedAfter(perSecond int, limit time.Duration) (took time.Duration) {
	for r.heartbeats = true; took < limit && !r.senders[0].Short(); took += tick {
		r.offer(perSecond, tick)
	}
	return took
}

func quietRig(ratedPerSecond, perSecond int) *rig {
	r := newRig(1, ratedPerSecond)
	r.offer(100, 10*time.Second)
	r.perSecond = perSecond
	return r
}

func TestALeaderWhoseLinkThinnedWhileItWasQuietFallsShort(t *testing.T) {
	for perSecond, limit := range map[int]time.Duration{2_500: 700 * ms, 5_000: 1500 * ms, 7_000: 6 * time.Second} {
		if took := quietRig(10_000, perSecond).blamedAfter(10_000, time.Minute); took > limit {
			t.Errorf("a link that carries %d a second was blamed after %v", perSecond, took)
		}
	}
}

func TestTheSuccessorOfALeaderThatFellShortIsExpectedToDeliverLess(t *testing.T) {
	r := quietRig(60_000, 25_000)
	r.blamedAfter(70_000, time.Minute)
	first := r.senders[0]
	legacy := first.Legacy()
	r.senders[0] = &sender{Queue: New[payment](first.config, r.now, legacy)}
	if took := r.blamedAfter(70_000, 10*time.Second); took < 10*time.Second {
		t.Errorf("the successor fell short too, after %v", took)
	}
	if r.offer(100, 15*time.Minute); r.senders[0].Legacy().Discount > legacy.Discount/10 {
		t.Error("the group never returns to its rating")
	}
}

// The age of the line would lag behind its length, so it is counted in bytes.
func TestALineThatDoesNotEmptyIsABacklog(t *testing.T) {
	r := warmRig(1)
	for _, c := range []struct {
		crowded int
		want    time.Duration
	}{{400, 0}, {10_000, time.Second}, {0, 0}} {
		r.crowded = c.crowded
		r.offer(10_000, tick)
		if wait, on := r.senders[0].Wait(r.now); (wait-c.want).Abs() > c.want/10 || (on == Log) != (c.want > 0) {
			t.Errorf("a line of %d payments counts for %v, on paths %b", c.crowded, wait, on)
		}
	}
}

func TestARatingTenTimesTooHighCostsNoLeaderThatKeepsUp(t *testing.T) {
	if took := quietRig(240_000, 25_000).blamedAfter(24_000, 10*time.Second); took < 10*time.Second {
		t.Errorf("it was blamed after %v", took)
	}
}

// Bug 335. The link carries a third of the rating, which only a load that lasts may hold against the leader.
func TestABurstWithinTheRatingCostsNoLeader(t *testing.T) {
	for _, c := range []struct {
		lasts  time.Duration
		blamed bool
	}{{time.Second, false}, {2 * time.Second, true}} {
		r := newRig(1, 70_000)
		r.offer(10_000, 10*time.Second)
		if blamed := r.blamedAfter(70_000, c.lasts) < c.lasts || r.blamedAfter(10_000, 5*time.Second) < 5*time.Second; blamed != c.blamed {
			t.Errorf("seven times the load for %v had the leader blamed: %t", c.lasts, blamed)
		}
	}
}

// No window holds anything back, since the processor takes in no more than the paths carry.
func TestNoLeaderIsHeldToTheRateAtWhichItsProcessorClearsABacklog(t *testing.T) {
	r := warmRig(1)
	usual := r.senders[0].Legacy().Usual
	r.crowded = 50_000
	r.offer(15_000, 8*time.Second)
	if now := r.senders[0].Legacy().Usual; now > usual {
		t.Errorf("the usual load was %d bytes a second, and the backlog has made it %d", usual, now)
	}
}
