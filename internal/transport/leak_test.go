package transport

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// A leakyPath is one stripe to site 1, whose counts are about to wrap around.
type leakyPath struct {
	*Transport
	stripe stripe
	random *rand.Rand
}

func newLeakyPath() *leakyPath {
	p := &leakyPath{Transport: &Transport{config: Config{Log: slog.New(slog.DiscardHandler)}}, random: rand.New(rand.NewPCG(1, 2))}
	p.stripe.counted = packets{math.MaxInt32 - 50, math.MaxInt32 - 5}
	return p
}

// until sends so many packets between looks, and returns how long the verdict took to change, or the limit.
func (p *leakyPath) until(limit time.Duration, perLook int, loss float64, flowing bool) (took time.Duration) {
	for before := p.Leaks(); took < limit && p.Leaks() == before; took += watchInterval {
		r := reading{flowing: flowing, packets: p.stripe.counted}
		for range perLook {
			if r.packets.sent++; p.random.Float64() < loss {
				r.packets.resent++
			}
		}
		p.leaks[1].count(&p.stripe.counted, r)
		p.judgeLeaks()
	}
	return took
}

func TestALeakIsFoundUnderLoadAndRememberedWhileItLasts(t *testing.T) {
	p := newLeakyPath()
	if took := p.until(time.Minute, 1000, 0.05, true); took > 1200*time.Millisecond || !p.Leaks().Has(1) {
		t.Fatalf("after %v the leaks are %v", took, p.Leaks())
	}
	if took := p.until(time.Minute, 5, 0.05, true); took < time.Minute {
		t.Fatalf("with a follower's traffic it was forgotten after %v", took)
	}
	if took := p.until(time.Minute, 5, 0.001, true); took > 10*time.Second {
		t.Errorf("its end took %v to be noticed", took)
	}
}

func TestOtherLossesAreNoLeak(t *testing.T) {
	for name, c := range map[string]struct {
		lasts   time.Duration
		perLook int
		loss    float64
		flowing bool
	}{
		"a leader on a lossy network":   {time.Minute, 1000, 0.01, true},
		"a follower on a lossy network": {time.Hour, 5, 0.01, true},
		"a full link":                   {time.Minute, 1000, 0.2, false},
		"a bad moment":                  {800 * time.Millisecond, 1000, 0.5, true},
	} {
		if p := newLeakyPath(); p.until(c.lasts, c.perLook, c.loss, c.flowing) < c.lasts || p.Leaks() != 0 {
			t.Errorf("%s was taken for a leak", name)
		}
	}
}
