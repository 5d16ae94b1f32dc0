package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/provider/sender"
)

// heldAtMost is how long a question that has no answer counts as being on the link. By then it is waiting at a
// validator or was sent to a lost site, and must not hold up the others. One larger than the room counts for longer.
const heldAtMost = timing.Failover

// An answer within promptAnswer shows that the link had room for its question. The window is at least what such answers
// have covered in the last answerMemory. That is longer, so the window grows until answers cease to be prompt.
// The time for which a validator says that it held a question is left out of both, so a slow cluster is not taken for a full link.
const (
	promptAnswer = 3 * timing.RoundTrip
	answerMemory = 5 * timing.RoundTrip
)

// A questionWindow keeps the questions under way within the room that payments leave on the provider's link.
//
// On a full link every question is late. If each then went to every site, the copies
// would take the link from the payments, whose expiry brings yet more questions.
type questionWindow struct {
	room *atomic.Int64 // in bytes; see [sender.Counters]

	mu       sync.Mutex
	underWay int // bytes
	waiting  []*turn
	answered float64 // bytes, promptly, forgotten over answerMemory
	agedAt   time.Time
}

// A turn is one copy's place in a [questionWindow].
type turn struct {
	bytes int
	given chan struct{} // closed when the copy may be sent
	left  time.Time
	held  time.Duration // by the validator's word
	ends  *time.Timer   // set while its bytes count
}

// come returns a channel that is closed once the turn has come. That of a nil turn never is.
func (t *turn) come() <-chan struct{} {
	if t == nil {
		return nil
	}
	return t.given
}

type turnKey struct{}

// within returns the context for the turn's call.
func (t *turn) within(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnKey{}, t)
}

// noteHeld tells a call's turn how long the validator says that it held the question.
func noteHeld(ctx context.Context, millis uint32) {
	if t, found := ctx.Value(turnKey{}).(*turn); found {
		t.held = time.Duration(millis) * time.Millisecond
	}
}

// join asks for a turn to send so many bytes. With none, it comes at once.
func (w *questionWindow) join(bytes int) *turn {
	t := &turn{bytes: bytes, given: make(chan struct{})}
	if bytes == 0 {
		close(t.given)
		return t
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = append(w.waiting, t)
	w.giveTurns()
	return t
}

// busy reports whether so much is being asked that one validator at each site should not get it all.
func (w *questionWindow) busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.underWay > sender.LeastWindowBytes
}

// end ends the turn of a question whose call has returned.
func (w *questionWindow) end(ctx context.Context, t *turn, err error) {
	if ctx.Err() != nil { // the bytes of a call that was cancelled may still be on the link
		return
	}
	took := time.Since(t.left)
	if held := min(t.held, took, heldAtMost); err == nil && t.bytes > 0 && took-held <= promptAnswer {
		w.mu.Lock()
		w.answered += float64(t.bytes) * (1 + held.Seconds()/answerMemory.Seconds())
		w.mu.Unlock()
	}
	w.leave(t)
}

// leave ends a turn, whether or not it has come. It may be nil, or have ended already.
func (w *questionWindow) leave(t *turn) {
	if t == nil || t.bytes == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = slices.DeleteFunc(w.waiting, func(other *turn) bool { return other == t })
	if t.ends != nil {
		t.ends.Stop()
		t.ends, w.underWay = nil, w.underWay-t.bytes
	}
	w.giveTurns()
}

// giveTurns draws lots. If the oldest went first, then in a long queue every question would leave just as its caller gave up.
func (w *questionWindow) giveTurns() {
	now := time.Now()
	w.answered, w.agedAt = w.answered*math.Exp(-now.Sub(w.agedAt).Seconds()/answerMemory.Seconds()), now
	room := max(cmp.Or(int(w.room.Load()), sender.DefaultLimits.BatchBytes), int(w.answered))
	for len(w.waiting) > 0 && w.underWay < room {
		i := rand.N(len(w.waiting))
		t := w.waiting[i]
		w.waiting, w.underWay = slices.Delete(w.waiting, i, i+1), w.underWay+t.bytes
		held := heldAtMost * time.Duration(max(t.bytes/max(room, sender.LeastWindowBytes), 1))
		t.left, t.ends = now, time.AfterFunc(min(held, timing.GiveUp), func() { w.leave(t) })
		close(t.given)
	}
}
