package gateway

import (
	"sync"
	"time"
)

const (
	// throttleRound is about the time that a coordinator's refusal takes to come back.
	throttleRound = 100 * time.Millisecond
	// tolerableRefusals is the fraction of verified payments that a coordinator
	// may refuse. A few show that it has all the work that it can take.
	tolerableRefusals = 0.03
	// recoveryPerRound reopens the throttle fully within three seconds.
	recoveryPerRound = 0.04
	minPass          = 0.05
)

// A throttle keeps workers from verifying payments that their coordinator would
// only refuse as overloaded. It holds, for each coordinator group, the fraction
// of payments to let through, so that one group's trouble spares the others.
type throttle struct {
	mu        sync.Mutex
	homes     []home
	roundEnds time.Time
}

type home struct {
	pass              float64
	answered, refused int // in this round
}

func newThrottle(coordinators int) *throttle {
	t := &throttle{homes: make([]home, coordinators)}
	for i := range t.homes {
		t.homes[i].pass = 1
	}
	return t
}

// answered records a coordinator's answer to a payment.
func (t *throttle) answered(group uint16, overloaded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.homes[group].answered++
	if overloaded {
		t.homes[group].refused++
	}
}

// appendPasses appends the present fraction for each group.
func (t *throttle) appendPasses(passes []float64, now time.Time) []float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.After(t.roundEnds) {
		idleRounds := float64(now.Sub(t.roundEnds) / throttleRound)
		for i := range t.homes {
			t.homes[i].endRound(idleRounds)
		}
		t.roundEnds = now.Add(throttleRound)
	}
	for _, h := range t.homes {
		passes = append(passes, h.pass)
	}
	return passes
}

func (h *home) endRound(idleRounds float64) {
	pass := h.pass + recoveryPerRound
	if refusals := float64(h.refused) / float64(max(h.answered, 1)); refusals > tolerableRefusals {
		// Only part of the way, since refusals of payments already sent are still to come.
		pass = h.pass * (1 - refusals/3)
	}
	*h = home{pass: min(max(pass+idleRounds*recoveryPerRound, minPass), 1)}
}
