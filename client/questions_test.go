package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// During an outage every request waits, and is then sent to all five sites. Unlike those of
// TestBatcherSharesRequestsAndEachGetsItsOwnAnswers, real questions do not all come in one instant.
func TestQuestionsThatPileUpShareABoundedNumberOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 200, 5
		var e echo
		var callers sync.WaitGroup
		var wrong atomic.Int64
		var most int64
		c := newBatcher(e.ask)
		for i := range perSecond * seconds {
			callers.Go(func() { wrong.Add(askMany(t.Context(), c, i, 1)) })
			time.Sleep(time.Second / perSecond)
			most = max(most, e.open.Load())
		}
		callers.Wait()
		if wrong.Load() > 0 || most > 2*maxAlone {
			t.Errorf("%d questions made %d requests, with up to %d under way at once, and %d got a wrong answer", perSecond*seconds, e.requests.Load(), most, wrong.Load())
		}
	})
}
