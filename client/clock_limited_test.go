package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A sparing validator answers only the first two questions of a call, as for a provider that is limited to two a second.
type sparing struct{ stub }

func (s sparing) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	response, err := s.stub.Outcomes(ctx, r)
	for i := 2; err == nil && i < len(response.Msg.Outcomes); i++ {
		response.Msg.Outcomes[i].Reason = api.Reason_REASON_RATE_LIMITED
	}
	return response, err
}

// Bug 190.
func TestAShortWindowUpsetsNoClient(t *testing.T) {
	t.Run("a low limit and a fast clock", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const window = 4 * time.Second
			c := withWindow(stubbed(t, slices.Repeat([][]stub{{{}}}, money.Sites)...), window, 8*time.Second)
			for _, site := range c.validators() {
				site[0].provider = sparing{}
			}
			for range 9 {
				errorAfterARound(t.Context(), c)
				time.Sleep(followInterval)
			}
			if left := errorAfterARound(t.Context(), c); left.Abs() >= window/2 {
				t.Errorf("after ten rounds the error is %v", left)
			}
		})
	})
	t.Run("a window of one second and right clocks", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := withWindow(stubbed(t, slices.Repeat([][]stub{{{}}}, money.Sites)...), time.Second, 0)
			time.Sleep(900 * time.Millisecond)
			c.clockOffset.Store(int64(c.checkClock(t.Context(), time.Hour)))
			time.Sleep(200 * time.Millisecond)
			if c.Info().Expiry() < time.Now().Add(time.Hour).Unix() {
				t.Error("a new payment has expired already")
			}
		})
	})
}

// An unasked validator fails the test if it is asked anything that the provider must pay for.
type unasked struct {
	stub
	t *testing.T
}

func (u unasked) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	u.t.Error("the client spent the provider's allowance on questions")
	return u.stub.Outcomes(ctx, r)
}

func TestThreeRightClocksCorrectASmallErrorInOneRoundAtNoCost(t *testing.T) {
	const window = 4 * time.Second
	for _, skew := range []time.Duration{-time.Hour, -3 * time.Second, 0, 3 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := stubbed(t, slices.Repeat([][]stub{{{}}}, money.Sites)...)
			for i, site := range c.validators() {
				site[0].provider = unasked{stub{delay: time.Millisecond}, t}
				if i < 2 {
					site[0].provider = unasked{stub{skew: skew}, t}
				}
			}
			for wrongBy := -clockStep; wrongBy <= clockStep; wrongBy += 700 * time.Millisecond {
				time.Sleep(130 * time.Millisecond) // to another part of the second
				if left := errorAfterARound(t.Context(), withWindow(c, window, wrongBy)); left.Abs() >= window/2 {
					t.Errorf("with two clocks off by %v, an error of %v became %v", skew, wrongBy, left)
				}
			}
			time.Sleep(time.Minute) // for the answers that nobody awaits
		})
	}
}

// Bug 1388. Two clocks are wrong, a third site has no validator, and the provider may ask two questions a second.
func TestAClientWithALowLimitFindsTheRightClocks(t *testing.T) {
	const window = 4 * time.Second
	for _, wrongBy := range []time.Duration{-8 * time.Second, -5 * time.Second, -3 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			stubs := []stub{{skew: wrongBy}, {skew: wrongBy}, {}, {}, {down: connect.CodeUnavailable}}
			c := withWindow(stubbed(t, slices.Collect(slices.Chunk(stubs, 1))...), window, wrongBy)
			for i, site := range c.validators() {
				site[0].provider = sparing{stubs[i]}
			}
			if left := errorAfterARound(t.Context(), c); left <= -window/2 {
				t.Errorf("an error of %v became %v, so payments still expire", wrongBy, left)
			}
			if left := errorAfterARound(t.Context(), c); left.Abs() >= window/2 {
				t.Errorf("after two rounds, an error of %v is %v", wrongBy, left)
			}
		})
	}
}
