package sender

import (
	"container/heap"
	"math"
	"time"

	"kestrel.example/kestrel/api"
)

const (
	// Never is the deadline of a payment that has none.
	Never           = time.Duration(math.MaxInt64)
	noAlarm, inLine = -1, -2

	// paymentOverheadBytes is about what a pending payment costs beside its bytes and its question.
	paymentOverheadBytes, questionBytes = 192, 128
)

// A Payment is a request on its way. Until it is finished, it has an alarm for its deadline, and
// is in exactly one place: ready to send, in flight, backing off, or in a backlog.
type Payment struct {
	raw            []byte
	done, observe  func(api.Result)
	born, deadline time.Duration
	latest         api.Result
	refusals       int
	backlog        *backlog // from which it is to be sent again, or last was

	// The copy in flight. Earlier copies may still be answered.
	stream *Stream
	number uint64

	twoSites bool        // see second.go
	heard    siteAnswers // that no retry would improve
	question *question   // or nil; see question.go

	probe     bool          // it has been sent to every validator
	repeat    bool          // it is only a probe: the copy of a payment that is confirmed
	settledAt time.Duration // when the first final answer came, or Never

	alarmIndex    int
	before, after *Payment // in the line of [alarms]
	finished      bool

	steered, counted bool // see steering.go
	site             uint8
}

// NewPayment returns a payment that was handed over at a time. It calls done once, and observe, if set, with every answer.
func NewPayment(raw []byte, born, deadline time.Duration, done, observe func(api.Result)) *Payment {
	return &Payment{
		raw: raw, done: done, observe: observe, born: born, deadline: deadline,
		latest: api.Result{Reason: api.Reason_REASON_UNAVAILABLE}, settledAt: Never, alarmIndex: noAlarm,
	}
}

// Bytes returns about how much memory the payment takes until it is finished.
func (p *Payment) Bytes() int64 {
	if p.question != nil {
		return int64(len(p.raw)) + paymentOverheadBytes + questionBytes
	}
	return int64(len(p.raw)) + paymentOverheadBytes
}

// ageMS goes with every copy, since whichever reaches the coordinator first sets the payment's place in the queue.
func (p *Payment) ageMS(now time.Duration) uint32 {
	return uint32(min((now - p.born).Milliseconds(), math.MaxUint32))
}

// alarms holds every unfinished payment. Deadlines mostly come in order, so
// most join the end of a line, which costs far less than a place in the heap.
type alarms struct {
	first, last *Payment
	others      alarmHeap
}

// soonest returns nil if there is no payment.
func (a *alarms) soonest() *Payment {
	if len(a.others) > 0 && (a.first == nil || a.others[0].deadline < a.first.deadline) {
		return a.others[0]
	}
	return a.first
}

func (a *alarms) set(p *Payment) {
	switch {
	case a.last == nil:
		a.first, a.last, p.alarmIndex = p, p, inLine
	case a.last.deadline <= p.deadline:
		p.before, p.alarmIndex = a.last, inLine
		a.last.after, a.last = p, p
	default:
		heap.Push(&a.others, p)
	}
}

func (a *alarms) remove(p *Payment) {
	if p.alarmIndex >= 0 {
		heap.Remove(&a.others, p.alarmIndex)
	} else if p.alarmIndex == inLine {
		forward, backward := &a.first, &a.last
		if p.before != nil {
			forward = &p.before.after
		}
		if p.after != nil {
			backward = &p.after.before
		}
		*forward, *backward = p.after, p.before
		p.before, p.after, p.alarmIndex = nil, nil, noAlarm
	}
}

// An alarmHeap has the soonest alarm first.
type alarmHeap []*Payment

func (a alarmHeap) Len() int           { return len(a) }
func (a alarmHeap) Less(i, j int) bool { return a[i].deadline < a[j].deadline }

func (a alarmHeap) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].alarmIndex, a[j].alarmIndex = i, j
}

func (a *alarmHeap) Push(x any) {
	p := x.(*Payment)
	p.alarmIndex = len(*a)
	*a = append(*a, p)
}

func (a *alarmHeap) Pop() any {
	last := len(*a) - 1
	p := (*a)[last]
	(*a)[last], *a, p.alarmIndex = nil, (*a)[:last], noAlarm
	return p
}

// backOffs holds the payments that are backing off, by the [TickInterval] in which that ends.
// Under overload most payments pass through it, and a heap would take a good part of a core.
type backOffs struct {
	slots []queue
	from  time.Duration // when the first slot ends
}

func (b *backOffs) add(now, wait time.Duration, p *Payment) {
	if len(b.slots) == 0 {
		b.from = now
	}
	at := int(max(now+wait-b.from+TickInterval-1, 0) / TickInterval)
	b.slots = append(b.slots, make([]queue, max(at+1-len(b.slots), 0))...)
	b.slots[at] = append(b.slots[at], p)
}

// end passes on the unfinished payments whose back-offs are over.
func (b *backOffs) end(now time.Duration, ready func(*Payment)) {
	for ; len(b.slots) > 0 && b.from <= now; b.slots, b.from = b.slots[1:], b.from+TickInterval {
		for q := &b.slots[0]; q.peek() != nil; q.drop() {
			ready(q.peek())
		}
	}
}

// A queue is payments in the order in which they are to be sent.
type queue []*Payment

// peek returns the first unfinished payment, or nil, and drops those before it.
func (q *queue) peek() *Payment {
	for len(*q) > 0 {
		if p := (*q)[0]; !p.finished {
			return p
		}
		q.drop()
	}
	return nil
}

func (q *queue) drop() { (*q)[0], *q = nil, (*q)[1:] }
