package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
)

// echo answers each number with itself after a second, and refuses negative ones.
type echo struct{ requests, open atomic.Int64 }

func (e *echo) ask(ctx context.Context, numbers []int) ([]int, error) {
	e.requests.Add(1)
	e.open.Add(1)
	defer e.open.Add(-1)
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if slices.Min(numbers) < 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("negative"))
	}
	return numbers, nil
}

// askMany has each of n callers ask about two numbers, counting up from first.
func askMany(ctx context.Context, c *batcher[int, int], first, n int) (wrong int64) {
	var callers sync.WaitGroup
	var failed atomic.Int64
	for i := first; i < first+n; i++ {
		callers.Go(func() {
			if got, err := c.ask(ctx, []int{i, i + 1}); err != nil || !slices.Equal(got, []int{i, i + 1}) {
				failed.Add(1)
			}
		})
	}
	callers.Wait()
	return failed.Load()
}

func TestBatcherSharesRequestsAndEachGetsItsOwnAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e echo
		wrong := askMany(t.Context(), newBatcher(e.ask), 0, 5000)
		if most := int64(maxAlone + 1 + 2*5000/itemsPerQuestion); wrong > 0 || e.requests.Load() > most {
			t.Fatalf("%d wrong answers from %d requests; want none from at most %d", wrong, e.requests.Load(), most)
		}
	})
}

func TestBadQuestionFailsOnlyItsOwnCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if wrong := askMany(t.Context(), newBatcher(new(echo).ask), -50, 200); wrong != 50 {
			t.Fatalf("%d callers failed, want 50", wrong)
		}
	})
}

func TestSharedRequestEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e echo
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		askMany(ctx, newBatcher(e.ask), 0, 200)
		if synctest.Wait(); e.open.Load() > 0 {
			t.Fatalf("%d requests go on that nobody waits for", e.open.Load())
		}
	})
}

// The second lot of callers come while the first lot's shared request is on its way.
func TestNoQuestionJoinsARequestThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e echo
		b := newBatcher(func(ctx context.Context, numbers []int) ([]int, error) {
			answers, err := e.ask(ctx, numbers)
			return append(slices.Clone(answers), 0, 0), err // so that a caller who reads too far is wrong, and does not panic
		})
		go askMany(t.Context(), b, 0, maxAlone+1)
		time.Sleep(time.Second + time.Second/4) // it has left once the others were answered
		go askMany(t.Context(), b, 0, maxAlone-1)
		time.Sleep(time.Second / 4)
		began := time.Now()
		if wrong := askMany(t.Context(), b, 100, 1); wrong > 0 || time.Since(began) < time.Second {
			t.Errorf("%d wrong answers, after %v of the second that a request takes", wrong, time.Since(began))
		}
	})
}

// A validator answers on a beat. A steady stream of questions must not come to wait for the places that a few have taken.
func TestSteadyQuestionsWaitForNoRoundTripButTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const beat, roundTrip = 40 * time.Millisecond, 200 * time.Millisecond
		began := time.Now()
		var requests, late atomic.Int64
		b := newBatcher(func(_ context.Context, numbers []int) ([]int, error) {
			requests.Add(1)
			time.Sleep(roundTrip + beat - time.Since(began)%beat)
			return numbers, nil
		})
		var callers sync.WaitGroup
		for asked := time.Now(); asked.Sub(began) < 2*time.Second; asked = time.Now() {
			callers.Go(func() {
				if askMany(t.Context(), b, 0, 1) > 0 || asked.Sub(began) > time.Second && time.Since(asked) > roundTrip+beat+gatherTime {
					late.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if callers.Wait(); late.Load() > 0 || requests.Load() > 250 {
			t.Errorf("%d of 2,000 questions were late, and they took %d requests", late.Load(), requests.Load())
		}
	})
}
