package client

import (
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/sender"
)

// A heldCall is a callback with a confirmation that the journal's disk does not have yet.
type heldCall struct {
	call     func(Result)
	result   Result
	line     uint64
	isDone   bool // and so must be made by its deadline, if only with "try again"
	deadline time.Duration
}

// heldCalls belong to the goroutine that makes all callbacks. They are bounded since the journal refuses new payments once it is far behind.
type heldCalls struct {
	calls    []heldCall // oldest first
	lookedAt time.Duration
	payments atomic.Int64 // whose Done is held
}

// pass makes a call at once, unless it has a confirmation.
func (h *heldCalls) pass(c heldCall) {
	switch {
	case c.call == nil:
	case !c.result.Confirmed():
		c.call(c.result)
	default:
		if h.calls = append(h.calls, c); c.isDone {
			h.payments.Add(1)
		}
	}
}

// release makes the calls whose lines are on disk. If any are left, it returns a channel that says when to release again.
func (h *heldCalls) release(j *journal, now time.Duration) <-chan struct{} {
	if len(h.calls) == 0 {
		return nil
	}
	synced, tried := j.progress()
	for ; len(h.calls) > 0 && h.calls[0].line <= synced; h.calls[0], h.calls = (heldCall{}), h.calls[1:] {
		h.make(h.calls[0])
	}
	if now-h.lookedAt >= journalInterval {
		h.lookedAt, h.calls = now, slices.DeleteFunc(h.calls, func(c heldCall) bool {
			late := c.isDone && c.deadline <= now
			if late {
				c.result.Reason = api.Reason_REASON_UNAVAILABLE
				h.make(c)
			}
			return late
		})
	}
	return tried
}

// within shortens the time to the next look at the calls, if there are any, since they have deadlines.
func (h *heldCalls) within(wait time.Duration) time.Duration {
	if len(h.calls) > 0 {
		return min(wait, journalInterval)
	}
	return wait
}

// end makes every Done that is left, once the journal has closed.
func (h *heldCalls) end(j *journal) { h.release(j, sender.Never) }

func (h *heldCalls) make(c heldCall) {
	if c.isDone {
		h.payments.Add(-1)
	}
	c.call(c.result)
}
