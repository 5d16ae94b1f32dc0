package intake

import (
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// promptReceipts is how many payments may be read before the caller is told so at once.
const promptReceipts = 256

// ResponseGap is the least time from one of a stream's responses to the next that brings news, so that answers share them.
const ResponseGap = 3 * time.Millisecond

// Reasons translates the core's answers for providers.
var Reasons = [...]api.Reason{
	protocol.Confirmed:    api.Reason_REASON_SETTLED,
	protocol.InputAbsent:  api.Reason_REASON_INPUT_ABSENT,
	protocol.Expired:      api.Reason_REASON_EXPIRED,
	protocol.Pruned:       api.Reason_REASON_TOO_OLD_TO_SAY,
	protocol.Undecided:    api.Reason_REASON_UNDECIDED,
	protocol.TooEarly:     api.Reason_REASON_TOO_EARLY,
	protocol.Overloaded:   api.Reason_REASON_OVERLOADED,
	protocol.Unavailable:  api.Reason_REASON_UNAVAILABLE,
	protocol.ShardStalled: api.Reason_REASON_SHARD_STALLED,
	protocol.ShardFull:    api.Reason_REASON_SHARD_FULL,
	protocol.Unstamped:    api.Reason_REASON_UNAVAILABLE,

	protocol.LostInRestore: api.Reason_REASON_LOST_IN_RESTORE,
}

// An Outbox holds a stream's answers until they are sent. Putting never blocks.
type Outbox struct {
	ready chan struct{}

	mu                 sync.Mutex
	numbers            []uint64
	reasons            []api.Reason
	sum                guard.Sum // of the answers that wait
	drained            uint64
	received, reported uint64 // how many payments have been read, and how many the caller knows to have been
	total              uint64
	closed             bool // the caller has sent all its payments, and total is their number
}

// NewOutbox returns an empty outbox.
func NewOutbox() *Outbox { return &Outbox{ready: make(chan struct{}, 1)} }

// Ready holds a token once there is news that should not wait for the next heartbeat.
func (o *Outbox) Ready() <-chan struct{} { return o.ready }

// Wake says that there is such news elsewhere.
func (o *Outbox) Wake() { signal(o.ready) }

// Put adds the answer to the payment with a number.
func (o *Outbox) Put(number uint64, reason api.Reason) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.numbers) == 0 {
		signal(o.ready)
	}
	o.numbers, o.reasons = append(o.numbers, number), append(o.reasons, reason)
	o.sum += sumOf(number, reason)
}

func sumOf(number uint64, reason api.Reason) guard.Sum {
	return guard.Sum(number).And(guard.Sum(reason)).And(0)
}

func sumOfAll(numbers []uint64, reasons []api.Reason) (sum guard.Sum) {
	for i, number := range numbers {
		sum += sumOf(number, reasons[i])
	}
	return sum
}

// NoteReceived has the count go with the next response. It makes one for the
// purpose only if the caller may be waiting for room: it has much on its way, or its payments are old.
func (o *Outbox) NoteReceived(count uint64, old bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.received = count
	if old || count-o.reported >= promptReceipts {
		signal(o.ready)
	}
}

// Expect notes that the caller has sent its last payment.
func (o *Outbox) Expect(total uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.total, o.closed = total, true
	signal(o.ready)
}

// Unsent returns how many answers are waiting.
func (o *Outbox) Unsent() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.numbers)
}

// DrainTo trades the answers for the response's old buffers, and reports whether they are the last.
// A response has no more answers than a request has payments, so that an idle stream keeps no large buffer.
func (o *Outbox) DrainTo(r *api.SubmitStreamResponse) (last bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	r.Numbers, o.numbers = trade(o.numbers, r.Numbers)
	r.Reasons, o.reasons = trade(o.reasons, r.Reasons)
	o.sum -= sumOfAll(r.Numbers, r.Reasons)
	o.sum.Check(sumOfAll(o.numbers, o.reasons))
	if len(o.numbers) > 0 {
		signal(o.ready)
	}
	o.drained += uint64(len(r.Numbers))
	r.Received, o.reported = o.received, o.received
	return o.closed && o.drained == o.total
}

func trade[T any](waiting, old []T) (taken, left []T) {
	switch {
	case len(waiting) > api.MaxRequestItems:
		return append(old[:0], waiting[:api.MaxRequestItems]...), slices.Clone(waiting[api.MaxRequestItems:])
	case cap(waiting) > 2*api.MaxRequestItems:
		return append(old[:0], waiting...), nil
	}
	return waiting, old[:0]
}
