package coordinator

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator/window"
	"kestrel.example/kestrel/internal/protocol"
)

func TestValidatorsShareOneTotalOfCredit(t *testing.T) {
	for name, c := range map[string]struct {
		waiting []int
		share   int
	}{
		"nothing waits":      {[]int{0, 0, 0, 0, 0}, 1000},
		"all are busy":       {[]int{300, 250, 200, 200, 300}, 200},
		"two sites are lost": {[]int{0, 0, 200, 200, 200}, 333},
		"one is flooded":     {[]int{800, 50, 50, 0, 0}, 900},
		"far too much waits": {[]int{9000, 4000, 4000, 0, 0}, 200},
	} {
		if got := shareOf(1000, c.waiting); got != c.share {
			t.Errorf("%s: each may have %d bytes waiting", name, got)
		}
	}
}

// No flight ever lands. Each validator sends all that it may.
func TestTheQueueHoldsNoMoreThanTheCredit(t *testing.T) {
	const rated, least, validators = 1 << 20, 1 << 10, 5
	in := intake{common: new(common), grants: make([]grant, validators)}
	in.Limits.LeastWindowBytes, in.queue = least, window.New[*request](window.Config{LeastBytes: least, RatedPerSecond: rated}, 0, window.Legacy{})
	for ; in.now < 5*time.Second; in.now += 20 * time.Millisecond {
		for w, g := range in.grants {
			if bytes := min(max(g.limit, least)-g.sent, rated/50); bytes > 0 {
				in.noteSent(waiter(w), &protocol.Submit{Sent: g.sent + bytes})
				in.queue.AddFrom(w, in.now, []queuedPayment{{Bytes: int(bytes)}})
			}
		}
		in.queue.Launch(in.now, window.Log, len(in.queue.Take(in.now, nil))*least)
		in.grantCredit()
	}
	if total := int(rated * creditTime.Seconds()); in.queue.Bytes() > total*11/10 || in.queue.Bytes() < total*9/10 {
		t.Errorf("%d bytes wait, and the credit is %d", in.queue.Bytes(), total)
	}
}

func TestANewLeaderHasCreditBesideTheBacklogOfItsElection(t *testing.T) {
	const usual = 1 << 20
	in := intake{common: new(common), grants: make([]grant, 1)}
	in.Limits.LeastWindowBytes, in.queue = 1<<10, window.New[*request](window.Config{LeastBytes: 1 << 10}, 0, window.Legacy{Usual: usual})
	in.noteSent(0, &protocol.Submit{Sent: usual})
	in.queue.AddFrom(0, 0, slices.Repeat([]queuedPayment{{Bytes: 1 << 10}}, usual>>10))
	in.queue.Take(0, nil)
	if in.grantCredit(); in.grants[0].limit < usual*5/4 {
		t.Errorf("with a second of the load waiting, %d bytes more may come", in.grants[0].limit-usual)
	}
}

// Bug 6900.
func TestAnOverloadAddsNoCreditForTheNextLeader(t *testing.T) {
	const rated = 1 << 20
	if got := window.New[*request](window.Config{LeastBytes: 1 << 10, RatedPerSecond: rated}, 0, window.Legacy{Usual: 3 * rated}).Arrears(); got != rated {
		t.Errorf("it may make up for %d bytes", got)
	}
}
