package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/money"
)

// Bug 174. An error of a few seconds can be more than half of the admission window.
func TestASmallClockErrorDoesNotUpsetAShortAdmissionWindow(t *testing.T) {
	admitted := func(c *Client) bool {
		left := time.Unix(c.Info().Expiry(), 0).Sub(time.Now().Add(time.Hour))
		return left >= 0 && left <= c.Info().AdmissionWindow
	}
	t.Run("starting", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			slow, right := []stub{{skew: -3 * time.Second}}, []stub{{delay: time.Millisecond}}
			starting := stubbed(t, slow, slow, right, right, right)
			starting.info.Store(&Info{AdmissionWindow: 4 * time.Second})
			starting.clockOffset.Store(int64(starting.checkClock(t.Context(), time.Hour+slow[0].skew)))
			if !admitted(starting) {
				t.Error("with two near sites 3 s slow, a new client's expiry misses a window of 4 s")
			}
		})
	})
	t.Run("running", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			right := []stub{{}}
			running := stubbed(t, right, right, right, right, right)
			running.info.Store(&Info{AdmissionWindow: 10 * time.Second})
			running.clockOffset.Store(int64(time.Hour - 8*time.Second))
			running.noteClock(time.Now().Add(time.Hour).Unix())
			if running.followClock(t.Context()); !admitted(running) {
				t.Error("with its own clock set back by 8 s, a running client's expiry misses a window of 10 s")
			}
		})
	})
}

// withWindow gives a client the cluster's terms, and an offset that is wrong by so much.
func withWindow(c *Client, window, wrongBy time.Duration) *Client {
	c.info.Store(&Info{AdmissionWindow: window})
	c.clockOffset.Store(int64(time.Hour + wrongBy))
	return c
}

// errorAfterARound lets a running client hear every site's time, and returns how wrong its offset is then.
func errorAfterARound(ctx context.Context, c *Client) time.Duration {
	for _, site := range c.validators() {
		if response, err := site[0].provider.Info(ctx, nil); err == nil {
			c.noteClock(response.Msg.ServerTime)
		}
	}
	c.followClock(ctx)
	return c.Info().ClockOffset - time.Hour
}

// The two nearest sites are wrong, a third has no validator, and the client's own error is any that the sites' word cannot show.
func TestTwoWrongClocksDoNotUpsetAShortAdmissionWindow(t *testing.T) {
	const window = 4 * time.Second
	right, down := []stub{{delay: time.Millisecond}}, []stub{{down: connect.CodeUnavailable}}
	for _, skew := range []time.Duration{-time.Hour, -5 * time.Second, -3 * time.Second, 0, 3 * time.Second, 5 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			wrong, alsoRight := []stub{{skew: skew}}, []stub{{delay: 2 * time.Millisecond}}
			c := stubbed(t, wrong, wrong, right, alsoRight, down)
			for wrongBy := -clockStep; wrongBy <= clockStep; wrongBy += 700 * time.Millisecond {
				time.Sleep(130 * time.Millisecond) // to another part of the second
				if left := errorAfterARound(t.Context(), withWindow(c, window, wrongBy)); left.Abs() >= window/2 {
					t.Errorf("with two clocks off by %v, a running client's error of %v became %v", skew, wrongBy, left)
				}
			}
			c.clockInDoubt.Store(false)
			if left := c.checkClock(t.Context(), 0) - time.Hour; left.Abs() >= window/2 {
				t.Errorf("with two clocks off by %v, a new client's error is %v", skew, left)
			}
		})
	}
}

// A tardy validator's answers take three seconds to come back.
type tardy struct{ stub }

func (d tardy) Info(ctx context.Context, r *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	defer time.Sleep(3*time.Second + d.delay)
	return stub{}.Info(ctx, r)
}

func (d tardy) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	defer time.Sleep(3*time.Second + d.delay)
	return stub{}.Outcomes(ctx, r)
}

// A tardyAndMute validator's time shows no small error, and it answers no question.
type tardyAndMute struct{ tardy }

func (d tardyAndMute) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	return mute{d.stub}.Outcomes(ctx, r)
}

func TestASmallErrorIsLeftAloneUnlessTheWindowIsShortAndTheClusterShowsIt(t *testing.T) {
	for name, test := range map[string]struct {
		window, wrongBy time.Duration
		wrap            func(stub) apiconnect.ProviderServiceClient
	}{
		"the default window": {5 * time.Minute, -8 * time.Second, func(s stub) apiconnect.ProviderServiceClient { return s }},
		"no leader":          {4 * time.Second, -time.Second, func(s stub) apiconnect.ProviderServiceClient { return tardyAndMute{tardy{s}} }},
		"late answers":       {4 * time.Second, 0, func(s stub) apiconnect.ProviderServiceClient { return tardy{s} }},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := withWindow(stubbed(t, slices.Repeat([][]stub{{{}}}, money.Sites)...), test.window, test.wrongBy)
			for i, site := range c.validators() {
				site[0].provider = test.wrap(stub{delay: time.Duration(i+1) * time.Millisecond})
			}
			c.clockInDoubt.Store(true)
			if left := errorAfterARound(t.Context(), c); left != test.wrongBy {
				t.Errorf("%s: an error of %v became %v", name, test.wrongBy, left)
			}
			time.Sleep(time.Minute) // for the answers that nobody awaits
		})
	}
}

// The fake clock cannot be set, so the client is made to remember that it was ten minutes ahead.
func TestAnExpiryIsRightAtOnceAfterTheClockIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withWindow(stubbed(t), 5*time.Minute, -10*time.Minute)
		info := c.Info()
		c.steps.start += 10 * time.Minute
		if left := time.Unix(info.Expiry(), 0).Sub(time.Now().Add(time.Hour)); left != info.AdmissionWindow/2 {
			t.Errorf("the expiry is %v ahead of the cluster's time", left)
		}
	})
}
