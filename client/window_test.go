package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// fiveSites returns a client that has no connections, and so much room for its questions.
func fiveSites(t *testing.T, room int64) *Client {
	c := &Client{ctx: t.Context(), epoch: time.Now(), config: Config{OneSite: true}}
	var sites [][]validator
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		sites, c.config.Sites = append(sites, []validator{{site: name}}), append(c.config.Sites, Site{Name: name})
	}
	c.bySite.Store(&sites)
	c.questions.room = &c.counters.QuestionBytes
	c.counters.QuestionBytes.Store(room)
	return c
}

// askAbout asks about a hundred payments, at sites that answer when serve returns.
func askAbout(ctx context.Context, c *Client, serve func(context.Context, validator) error) error {
	_, err := askEach(ctx, c, make([]money.Ref, 100), outcomesRequest, func(ctx context.Context, v validator, request *api.OutcomesRequest) ([]bool, error) {
		return make([]bool, len(request.Refs)), serve(ctx, v)
	})
	return err
}

func sleepFor(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Eight seconds' worth of questions come at once, from callers that give up after five and then ask again.
// What has been written to the link stays there, whether or not its caller still waits.
func TestQuestionsOnAFullLinkAreNotSentToEverySite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, eachTakes = 160, 50 * time.Millisecond
		c, began := fiveSites(t, 12<<10), time.Now()
		var mu sync.Mutex
		var free time.Time
		var copies int
		var longestQueue time.Duration
		cross := func(ctx context.Context, _ validator) error {
			mu.Lock()
			queue := max(time.Until(free), 0) + eachTakes
			free, copies, longestQueue = time.Now().Add(queue), copies+1, max(longestQueue, queue)
			mu.Unlock()
			return sleepFor(ctx, queue+100*time.Millisecond)
		}
		var asking sync.WaitGroup
		for range callers {
			asking.Go(func() {
				for answered := false; !answered && time.Since(began) < time.Minute; {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					answered = askAbout(ctx, c, cross) == nil
					cancel()
				}
			})
		}
		asking.Wait()
		synctest.Wait()
		if took := time.Since(began); took > 25*time.Second || copies > callers*5/4 || longestQueue > time.Second {
			t.Errorf("%d questions took %v and %d copies, and made a queue of %v", callers, took, copies, longestQueue)
		}
	})
}

func TestQuestionsThatGetNoAnswerDoNotKeepTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := fiveSites(t, 1), time.Now()
		err := askAbout(t.Context(), c, func(ctx context.Context, v validator) error {
			if v.site < "c" {
				return sleepFor(ctx, time.Hour)
			}
			return nil
		})
		if took := time.Since(began); err != nil || took > 2*heldAtMost {
			t.Errorf("past two lost sites, it took %v: %v", took, err)
		}
	})
}

// A site that is cut off does not learn of a new credential.
func TestADenialIsBelievedOnlyFromThreeSites(t *testing.T) {
	for denying, want := range []bool{false, false, false, true} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int64
			err := askAbout(t.Context(), fiveSites(t, 0), func(context.Context, validator) error {
				if asked.Add(1) <= int64(denying) {
					return connect.NewError(connect.CodePermissionDenied, errors.New("not listed here"))
				}
				return nil
			})
			if denied := connect.CodeOf(err) == connect.CodePermissionDenied; denied != want || !denied && err != nil {
				t.Errorf("with %d sites denying it, got %v", denying, err)
			}
		})
	}
}

func TestAClientThatOnlyAsksGetsAllThatItsLinkCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 1000, 4 // calls of a hundred questions
		c, began := fiveSites(t, 0), time.Now()
		var asking sync.WaitGroup
		for range perSecond * seconds {
			asking.Go(func() {
				if err := askAbout(t.Context(), c, func(ctx context.Context, _ validator) error { return sleepFor(ctx, 180*time.Millisecond) }); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		if asking.Wait(); time.Since(began) > seconds*time.Second+promptAnswer {
			t.Errorf("%d seconds' questions took %v", seconds, time.Since(began))
		}
	})
}

// On a hundred machines a look-up took 280 ms, and an audit added 50.
func TestASlowClusterIsNotTakenForAFullLink(t *testing.T) {
	for _, held := range []time.Duration{280 * time.Millisecond, 700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const perSecond, seconds, link = 300, 8, 50 * time.Millisecond // calls of a hundred questions
			c, began := fiveSites(t, 0), time.Now()
			var asking sync.WaitGroup
			for range perSecond * seconds {
				asking.Go(func() {
					err := askAbout(t.Context(), c, func(ctx context.Context, _ validator) error {
						noteHeld(ctx, uint32(held.Milliseconds()))
						return sleepFor(ctx, held+link)
					})
					if err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Second / perSecond)
			}
			if asking.Wait(); time.Since(began) > seconds*time.Second+held+promptAnswer {
				t.Errorf("%d seconds' questions, each held for %v, took %v", seconds, held, time.Since(began))
			}
		})
	}
}
