//go:build findings

package window

import (
	"testing"
	"time"
)

func TestARatedGroupTakesAStepFromNoLoadAtOnce(t *testing.T) {
	r := quietRig(17_000, 25_000)
	if r.offer(17_000, 5*time.Second); r.longestWait[0] > 0 {
		t.Errorf("a payment waited for %v", r.longestWait[0])
	}
}

func TestALinkThatThinnedALittleWhileItWasQuietIsNoticedInASecond(t *testing.T) {
	if took := quietRig(10_000, 7_000).blamedAfter(10_000, time.Minute); took > time.Second {
		t.Errorf("it was blamed after %v", took)
	}
}

func TestNoiseBetweenTheFollowersAddsNothingToTheQueue(t *testing.T) {
	if noisy, calm := longestQueueWith(5*ms), longestQueueWith(0); noisy > calm {
		t.Errorf("the link's queue reached %v, and %v without the noise", noisy, calm)
	}
}

// Bug 119.
func TestNoStepAmidLossWaitsForItsWindows(t *testing.T) {
	for seed := range uint64(200) {
		if wait := stepAmidLoss(seed); wait > time.Second {
			t.Fatalf("with seed %d a payment waited %v, on paths that have no queue", seed, wait)
		}
	}
}

// Bug 1346. The leader judges by those bytes whether it is overloaded.
func TestAFlippedBitInTheBytesThatWaitIsPutRight(t *testing.T) {
	r := warmRig(1)
	q := r.senders[0]
	q.bytes ^= 1 << 40
	if r.offer(1000, 10*time.Second); q.Empty() && q.Bytes() > 0 {
		t.Errorf("an empty queue counts as %d bytes", q.Bytes())
	}
}
