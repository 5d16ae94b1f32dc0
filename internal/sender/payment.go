package sender

import (
	"container/heap"
	"math"
	"time"

	"kestrel.example/kestrel/api"
)

const (
	// Never is the deadline of a payment that has none.
	Never   = time.Duration(math.MaxInt64)
	noAlarm = -1

	// paymentOverheadBytes is about what a pending payment costs beside its bytes.
	paymentOverheadBytes = 192
)

// A Payment is a request on its way. Until it is finished, it has an alarm and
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

	probe     bool          // it has been sent to every validator
	repeat    bool          // it is only a probe: the copy of a payment that is confirmed
	settledAt time.Duration // when the first final answer came, or Never

	alarm      time.Duration // the deadline, or the end of a back-off if that is sooner
	alarmIndex int
	finished   bool
}

// NewPayment returns a payment that was handed over at a time. It calls done once, and observe, if set, with every answer.
func NewPayment(raw []byte, born, deadline time.Duration, done, observe func(api.Result)) *Payment {
	return &Payment{
		raw: raw, done: done, observe: observe, born: born, deadline: deadline,
		latest: api.Result{Reason: api.Reason_REASON_UNAVAILABLE}, settledAt: Never, alarmIndex: noAlarm,
	}
}

// Bytes returns about how much memory the payment takes until it is finished.
func (p *Payment) Bytes() int64 { return int64(len(p.raw)) + paymentOverheadBytes }

// alarms is a heap of every unfinished payment, the soonest alarm first.
type alarms []*Payment

func (a *alarms) set(p *Payment, at time.Duration) {
	p.alarm = min(at, p.deadline)
	if p.alarmIndex == noAlarm {
		heap.Push(a, p)
	} else {
		heap.Fix(a, p.alarmIndex)
	}
}

func (a *alarms) remove(p *Payment) {
	if p.alarmIndex != noAlarm {
		heap.Remove(a, p.alarmIndex)
	}
}

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].alarm < a[j].alarm }

func (a alarms) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].alarmIndex, a[j].alarmIndex = i, j
}

func (a *alarms) Push(x any) {
	p := x.(*Payment)
	p.alarmIndex = len(*a)
	*a = append(*a, p)
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	p := (*a)[last]
	(*a)[last], *a, p.alarmIndex = nil, (*a)[:last], noAlarm
	return p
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
