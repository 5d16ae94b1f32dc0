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
	cfg := Config{LeastBytes: 100 * paymentBytes, RatedPerSecond: first.config.RatedPerSecond, Discount: first.Discount()}
	r.senders[0] = &sender{Queue: New[payment](cfg, r.now, first.Usual())}
	if took := r.blamedAfter(70_000, 10*time.Second); took < 10*time.Second {
		t.Errorf("the successor fell short too, after %v", took)
	}
	if r.offer(100, 15*time.Minute); r.senders[0].Discount() > cfg.Discount/10 {
		t.Error("the group never returns to its rating")
	}
}

// crowdedFor takes in so many payments a second while more wait for the processor, and returns how long it takes to be blamed.
func (r *rig) crowdedFor(limit time.Duration, perSecond int) (took time.Duration) {
	q := r.senders[0]
	for r.crowded = true; took < limit && q.Short() == 0; took += tick {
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
	r.crowded = true
	for range time.Minute / tick {
		r.senders[0].Emptied()
		if r.offer(3_000, tick); r.senders[0].Short() != 0 {
			t.Fatal("the leader was blamed")
		}
	}
}

func TestALineThatDoesNotEmptyIsABacklog(t *testing.T) {
	r := warmRig(1)
	r.crowded = true
	if r.offer(10_000, 200*ms); r.senders[0].Crowded() != 0 {
		t.Error("a moment's wait counts")
	}
	if r.offer(10_000, 800*ms); r.senders[0].Crowded() != time.Second {
		t.Errorf("after a second it counts for %v", r.senders[0].Crowded())
	}
	r.crowded = false
	if r.offer(10_000, tick); r.senders[0].Crowded() != 0 {
		t.Error("it still counts once the line has emptied")
	}
}
