package dispatch

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A validator counts the bytes of payments that it has sent to each coordinator, and each coordinator says how far that count may go
// (see [protocol.Answers.Credit]). The gateway verifies no payment beyond that, so an excess waits where it has cost almost nothing.
// Repeats are not counted, since their payments hold credit already.
//
// Nobody knows a payment's home until it is decoded. So the entrance is shut while any home has no credit to give.
// But a home that has fallen silent must not stop the others' payments, and its own are refused instead.

// unbounded is the credit of a coordinator that has named none.
const unbounded = math.MaxInt32

// A credit is what one home has granted.
type credit struct {
	sent, limit int64 // bytes; no limit is 0
	heardAt     time.Duration
}

// hear takes a group's word. One of an earlier release grants nothing, and only says when it is overloaded.
func (c *credit) hear(now time.Duration, m *protocol.Answers) {
	if m.HasAny() || m.Credit == 0 && m.Wait == 0 || m.Credit > c.sent { // one that only tells of its queue is as good as silent
		c.heardAt = now
	}
	if c.limit = m.Credit; m.Credit == 0 && m.Wait > 0 {
		c.limit = c.sent
	}
}

// left returns how many usual payments a home may yet be sent. With none unanswered, no later word would come.
func (h *home) left() int64 {
	room := h.backlog.room()
	if h.credit.limit != 0 && (h.submitted > 0 || h.credit.limit > h.credit.sent) {
		room = min(room, h.credit.limit-h.credit.sent)
	}
	const usual = int64(protocol.UsualSwapBytes)
	return min((room+usual-1)/usual, unbounded)
}

// countCredit renews what [Dispatcher.Credit] and [Dispatcher.EarlyRefusal] go by.
func (d *Dispatcher) countCredit(now time.Duration) {
	homes := d.known.Load().groups
	allSilent := !slices.ContainsFunc(homes, func(h *home) bool { return h.submitted <= 0 || !d.silent(now, h) })
	least := int64(unbounded)
	for _, h := range homes {
		left := h.left()
		passedOver := left <= 0 && !allSilent && d.silent(now, h)
		if h.refusing.Store(passedOver); !passedOver {
			least = min(least, left)
		}
	}
	d.credit.Store(min(max(least, 0)*int64(len(homes)), unbounded))
}

// Credit returns how many more payments the coordinators have room for. Any goroutine may call it.
func (d *Dispatcher) Credit() int { return int(d.credit.Load()) }

// Compare takes the uses of this validator's busiest providers, which it keeps, and returns any news of the cluster's. Any goroutine may call it.
func (d *Dispatcher) Compare(own []protocol.Use) []protocol.Use {
	d.ownUses.Store(&own)
	if all := d.allUses.Swap(nil); all != nil {
		return *all
	}
	return nil
}

// passOnUses has the latest uses go with the next Submit to the first home that is answering, which all validators then choose.
func (d *Dispatcher) passOnUses(now time.Duration) {
	homes := d.known.Load().groups
	if own := d.ownUses.Swap(nil); own != nil {
		homes[max(slices.IndexFunc(homes, func(h *home) bool { return !d.silent(now, h) }), 0)].submit.Uses = *own
	}
}

func (d *Dispatcher) silent(now time.Duration, h *home) bool {
	return now-h.credit.heardAt > timing.Stretch(timing.Repeat, 1, d.coordinators.RoundTrip(h.group))
}
