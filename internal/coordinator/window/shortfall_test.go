package window

import (
	"testing"
	"time"
)

// blamedAfter offers a load until the group is found short, and returns how long that took, or the limit.
func (r *rig) blamedAfter(perSecond int, limit time.Duration) (took time.Duration) {
	for ; took < limit && r.senders[0].Short() == 0; took += tick {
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

// crowdedFor takes in so many payments a second while more wait for the processor, and returns how long it takes to be blamed.
func (r *rig) crowdedFor(limit time.Duration, perSecond int) (took time.Duration) {
	q := r.senders[0]
	for r.crowded = 1000; took < limit && q.Short() == 0; took += tick {
		q.Received(perSecond * paymentBytes / int(time.Second/tick))
		r.offer(min(perSecond, 3_000), tick) // any others are replays
	}
	return took
}

func TestALeaderWhoseProcessorCannotTakeInTheUsualLoadFallsShort(t *testing.T) {
	if took := warmRig(1).crowdedFor(time.Minute, 3_000); took > 700*ms {
		t.Errorf("a leader that takes in under a third of the usual load was blamed after %v", took)
	}
	if took := warmRig(1).crowdedFor(10*time.Second, 30_000); took < 10*time.Second {
		t.Errorf("a leader that is busy with replays was blamed after %v", took)
	}
}

// Validators' batches arrive together, so one is often waiting just when a batch leaves.
func TestALineThatEmptiesBetweenBatchesIsNoShortfall(t *testing.T) {
	r := quietRig(10_000, 25_000)
	r.crowded = 100
	for range time.Minute / tick {
		r.senders[0].Note(Conditions{})
		if r.offer(3_000, tick); r.senders[0].Short() != 0 {
			t.Fatal("the leader was blamed")
		}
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

// All sites may have become as slow, and then no number of hand-overs would help.
func TestTheUsualLoadIsDiscountedToo(t *testing.T) {
	r := warmRig(1)
	r.crowdedFor(time.Minute, 4_000)
	r.senders[0] = &sender{Queue: New[payment](r.senders[0].config, r.now, r.senders[0].Legacy())}
	if took := r.crowdedFor(10*time.Second, 4_000); took < 10*time.Second {
		t.Errorf("the successor fell short too, after %v", took)
	}
}

func TestARatingTenTimesTooHighCostsNoLeaderThatKeepsUp(t *testing.T) {
	if took := quietRig(240_000, 25_000).blamedAfter(24_000, 10*time.Second); took < 10*time.Second {
		t.Errorf("it was blamed after %v", took)
	}
}

// Another coordinator at the thin site has fallen short first, and has taken the shards along.
func TestALeaderThatIsFallingShortLeavesWithItsShards(t *testing.T) {
	r := quietRig(10_000, 2_500)
	r.offer(10_000, 500*ms)
	before := r.senders[0].Short()
	if r.senders[0].Forgive(r.now, Shard(0)); before != 0 || r.senders[0].Short() != Log {
		t.Errorf("it blamed paths %b, and then %b", before, r.senders[0].Short())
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
