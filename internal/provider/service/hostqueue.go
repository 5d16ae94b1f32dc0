package service

import (
	"errors"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
)

// A parcel names some receipts of one payment, and the URL or the provider to which they are to go.
type parcel struct {
	owner, address string
	ref            money.Ref
}

// A pace says how a host is given its receipts.
type pace struct {
	// The bound on the posts under way rises by one for each that succeeds, and falls by one for each that does not, between these.
	fewestPosts, mostPosts int
	receiptsInPost         int
}

// A hostQueue has the parcels for one host or provider. Each is ready, or is under way, or waits to be ready again.
type hostQueue struct {
	pace
	changed chan struct{} // has a token if take may find more

	mu                sync.Mutex
	all               map[parcel]queued
	receipts          int // in all
	ready             []parcel
	underWay, allowed int // posts
	answered          time.Time
	isSilent          bool // a post has had no answer, and nor has any other since it began
}

type queued struct{ receipts, failures int }

func newHostQueue(p pace) *hostQueue {
	return &hostQueue{pace: p, all: make(map[parcel]queued), allowed: p.fewestPosts, changed: make(chan struct{}, 1)}
}

func (q *hostQueue) change(do func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	do()
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *hostQueue) size() (receipts int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.receipts
}

// add reports whether the queue has the parcel, or else is full.
func (q *hostQueue) add(p parcel, receipts int) (has bool) {
	q.change(func() {
		if _, has = q.all[p]; !has && len(q.all) < maxQueued {
			q.all[p], q.ready, q.receipts, has = queued{receipts: receipts}, append(q.ready, p), q.receipts+receipts, true
		}
	})
	return has
}

// take returns the parcels for one post, if any. Each must then be removed, put off or put back, and the post ended.
func (q *hostQueue) take() (some []parcel, isProbe bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.ready) == 0 || q.underWay >= q.allowed {
		return nil, false
	}
	for receipts := 0; len(q.ready) > 0 && receipts < q.receiptsInPost && (some == nil || !q.isSilent); q.ready = q.ready[1:] {
		some, receipts = append(some, q.ready[0]), receipts+q.all[q.ready[0]].receipts
	}
	q.underWay++
	return some, q.isSilent
}

func (q *hostQueue) endPost() { q.change(func() { q.underWay-- }) }

// notePost returns whether the host was silent before.
func (q *hostQueue) notePost(began time.Time, err error) (wasSilent bool) {
	q.change(func() {
		if _, refused := errors.AsType[refusal](err); refused || err == nil {
			q.answered = time.Now()
		}
		if wasSilent, q.isSilent = q.isSilent, q.answered.Before(began); err == nil {
			q.allowed = min(q.allowed+1, q.mostPosts)
		} else {
			q.allowed = max(q.allowed-1, q.fewestPosts)
		}
	})
	return wasSilent
}

func (q *hostQueue) remove(p parcel) { q.change(func() { q.drop(p) }) }

func (q *hostQueue) drop(p parcel) {
	q.receipts -= q.all[p].receipts
	delete(q.all, p)
}

func (q *hostQueue) putBack(some []parcel) { q.change(func() { q.ready = append(q.ready, some...) }) }

// putOff returns how often a parcel has failed. If the queue is full the parcel leaves it, so that those which are never taken keep no others out.
func (q *hostQueue) putOff(p parcel, receiptsLeft int) (failures int) {
	q.change(func() {
		if len(q.all) == maxQueued {
			q.drop(p)
			return
		}
		was := q.all[p]
		time.AfterFunc(timing.Backoff(firstWait, longestWait, was.failures), func() { q.putBack([]parcel{p}) })
		failures = was.failures + 1
		q.all[p], q.receipts = queued{receiptsLeft, failures}, q.receipts+receiptsLeft-was.receipts
	})
	return failures
}
