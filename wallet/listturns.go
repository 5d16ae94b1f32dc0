package wallet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A program's list that shares a payee with an unfinished one is either a corrected copy, or another list to the same payees. Only the
// program knows which, and it shows that by what it does with the first: it abandons a list that it has corrected, and sees
// through one that it means. So the second waits while the first has a call, or may be about to have another. It is paid
// if such a call tells its caller that every line is paid. That the wallet has finished the first by itself shows nothing.

// listRepeatTime is how long a caller has to repeat a list that was interrupted, before it counts as abandoned.
const listRepeatTime = 5 * time.Second

// A listQueue lets an owner pay one list at a time. Two at once would each find the same money there, and both stop half way.
type listQueue struct {
	turn  *semaphore.Weighted
	began time.Time // any list from before then may just have lost its call, with the process that had the store

	mu          sync.Mutex
	calls       []*listCall          // that have the turn, or wait for it
	interrupted map[string]time.Time // when a list's call failed, if that was lately
}

// A listCall is the place of one call of [Wallet.PayList] in its queue.
type listCall struct {
	queue   *listQueue
	key     string
	hasTurn bool
	woken   chan struct{}   // another call has ended
	met     map[string]bool // for each list whose call has ended during this one, whether a caller was told that it is paid; under queue.mu
}

func (w *Wallet) joinListQueue(key string) *listCall {
	stored, _ := w.store.listTurns.LoadOrStore(w.name, &listQueue{turn: semaphore.NewWeighted(1), began: time.Now(), interrupted: map[string]time.Time{}})
	q := stored.(*listQueue)
	call := &listCall{queue: q, key: key, woken: make(chan struct{}, 1), met: map[string]bool{}}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = append(q.calls, call)
	return call
}

func (c *listCall) leave(toldPaid bool) {
	q := c.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = slices.DeleteFunc(q.calls, func(other *listCall) bool { return other == c })
	maps.DeleteFunc(q.interrupted, func(_ string, at time.Time) bool { return time.Since(at) >= listRepeatTime })
	if !toldPaid {
		q.interrupted[c.key] = time.Now()
	}
	for _, other := range q.calls {
		other.met[c.key] = other.met[c.key] || toldPaid
		select {
		case other.woken <- struct{}{}:
		default:
		}
	}
	if c.hasTurn {
		q.turn.Release(1)
	}
}

func (c *listCall) listsMet() map[string]bool {
	c.queue.mu.Lock()
	defer c.queue.mu.Unlock()
	return maps.Clone(c.met)
}

// untilAbandoned returns how long it is, at least, until a list counts as abandoned. That is 0 or less once it does.
func (q *listQueue) untilAbandoned(key string) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.ContainsFunc(q.calls, func(c *listCall) bool { return c.key == key }) {
		return listRepeatTime
	} else if at, found := q.interrupted[key]; found {
		return listRepeatTime - time.Since(at)
	}
	return listRepeatTime - time.Since(q.began)
}

// NoteListPutOff is for a service that has told a caller of [Wallet.PayList] to try again, without reading its call. That may have been any
// list's repeat. So for a while, a list that would be refused because another is abandoned is told to try again too, which frees its place.
func (s *Store) NoteListPutOff() { s.listPutOffAt.Store(new(time.Now())) }

var errListPutOff = passing(errors.New("this list waits for an unfinished one, whose repeat the service may have had no room for: try again"))

// finishList is for a call that is about to answer that every line is paid. If it fails, the list stays unfinished until it is repeated, so the answer stands.
func (w *Wallet) finishList(key string) {
	_ = w.update(func(a account) error {
		if !a.finishList(key) {
			return errDryRun
		}
		return nil
	})
}

// listCannotStart reports whether a list has no payment, and would make none even once every pending payment had settled.
// However often it is repeated, it must not hold up every other. One that only waits for the cluster keeps its place.
func (a account) listCannotStart(key string) bool {
	if len(a.paymentsOfList(key)) > 0 {
		return false
	}
	use, _ := a.keyRow(key)
	b := a.balance()
	return b.Spendable+b.Change < use.Terms.Amount || !slices.Contains(a.lists().Open, key)
}

// awaitListTurn takes the turn, but passes it on while the list waits for another. It brings run.ahead up to date.
func (w *Wallet) awaitListTurn(ctx context.Context, call *listCall, run *listRun) error {
	for q := call.queue; ; {
		if err := q.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		call.hasTurn = true
		var mayBePutOff bool
		wait, err := read(w, func(a account) (wait time.Duration) {
			met := call.listsMet()
			run.seenThrough = make(map[string]bool)
			others := slices.Concat(run.ahead, a.unfinishedLists(), slices.Collect(maps.Keys(met)))
			slices.Sort(others)
			run.ahead = slices.DeleteFunc(slices.Compact(others), func(key string) bool {
				mayWait := run.mayWaitFor(a, key)
				if mayWait && !met[key] && !a.listCannotStart(key) {
					wait = max(wait, q.untilAbandoned(key))
					if isWithin(listRepeatTime, w.store.listPutOffAt.Load()) && run.mayRepeat(a, key) {
						mayBePutOff = true
					}
				}
				run.seenThrough[key] = mayWait && met[key]
				return run.seenThrough[key]
			})
			return wait
		})
		if err != nil || wait <= 0 && !mayBePutOff {
			return err
		}
		call.hasTurn = false
		if q.turn.Release(1); wait <= 0 {
			return errListPutOff
		}
		select {
		case <-call.woken:
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
