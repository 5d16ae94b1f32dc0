package dispatch

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/route"
)

// usedOutbox has had 2,000 answers a second for a long time, and then has a backlog of two calls.
func usedOutbox() (o *outbox, now time.Duration, young, old *call) {
	o = new(outbox)
	for ; now < time.Minute; now += route.WatchInterval {
		for range 100 {
			o.answered(now, true)
		}
		o.tick(now)
	}
	young, old = &call{madeAt: now}, &call{madeAt: now, age: time.Second}
	for _, c := range []*call{young, old} {
		c.answered = make([]bool, 100_000)
		for i := range c.answered {
			o.add(c, i)
		}
	}
	return o, now, young, old
}

func released(o *outbox) (calls []*call) {
	o.release(func(c *call, _ int) { calls = append(calls, c) })
	return calls
}

func TestANewLeaderIsSentOnlyTheOldestOfABacklog(t *testing.T) {
	o, _, young, _ := usedOutbox()
	o.renew()
	if sent := released(o); len(sent) < 1000 || len(sent) > 1500 || slices.Contains(sent, young) {
		t.Errorf("%d payments left at once; with young ones: %t", len(sent), slices.Contains(sent, young))
	}
}

func TestTheRateDoublesUntilTheCoordinatorHasEnough(t *testing.T) {
	for name, test := range map[string]struct {
		supplied, final bool
		least, most     int
	}{
		"outcomes":                          {false, true, 200, 200},
		"outcomes from a supplied leader":   {true, true, 95, 105},
		"refusals, which return the credit": {true, false, 100, 200},
	} {
		o, now, _, _ := usedOutbox()
		o.credit, o.paced = 0, true
		if test.supplied {
			o.suppliedUntil = now + time.Second
		}
		for range 100 {
			o.answered(now, test.final)
		}
		o.tick(now)
		if sent := len(released(o)); sent < test.least || sent > test.most {
			t.Errorf("after 100 %s, %d payments left", name, sent)
		}
	}
}

func TestOnlyPaymentsThatAreNoOlderThanTheLeadersAreHeldBack(t *testing.T) {
	for backlog, want := range map[time.Duration]int{time.Second: 0, time.Second / 2: 200} {
		o, now, _, _ := usedOutbox()
		o.credit = 0
		o.supplied(now, backlog)
		for range 100 {
			o.answered(now, true)
		}
		if sent := len(released(o)); sent != want {
			t.Errorf("the leader's oldest has waited %v and ours 1s, and %d left", backlog, sent)
		}
	}
}
