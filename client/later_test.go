//go:build long || tooling

package client_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// The caller builds its next payment in the same buffer, and that one must not be sent before it has been saved.
func TestSubmitSendsNothingFromItsCallersBufferAfterItReturns(t *testing.T) {
	sites, config := start(t)
	c := dial(t, config)
	// While its home fails the client probes, with a payment that has just been confirmed.
	refuseAll(sites[:1], api.Reason_REASON_UNAVAILABLE)
	for range 10 {
		buffer := bytes.Repeat([]byte{1}, 100)
		if _, err := c.Submit(t.Context(), buffer); err != nil {
			t.Fatal(err)
		}
		buffer[0] = 2
		time.Sleep(api.HeartbeatInterval)
	}
	if slices.ContainsFunc(sites, func(s *fakeSite) bool { return s.firstBytes[2].Load() }) {
		t.Error("a validator was sent what the caller wrote in its buffer later")
	}
}

// To the client, a step of its own clock is a step of all the sites' clocks.
func TestExpiryFollowsAClockThatIsSetAfterDial(t *testing.T) {
	t.Parallel()
	sites, config := start(t)
	c := dial(t, config)
	kept := c.Info()
	for i, site := range sites {
		site.skew.Store(int64(10 * time.Minute))
		if i < 2 {
			site.skew.Store(int64(-5 * time.Hour))
		}
	}
	const want = time.Hour + 10*time.Minute
	for began := time.Now(); (c.Info().ClockOffset - want).Abs() > 10*time.Second; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("the cluster's clock is still taken to be %v ahead, and not %v", c.Info().ClockOffset, want)
		}
	}
	if ahead := time.Until(time.Unix(kept.Expiry(), 0)) - want; (ahead - 150*time.Second).Abs() > 15*time.Second {
		t.Errorf("an Info from before the step gives an expiry %v ahead of the cluster, whose window is 300 s", ahead)
	}
}
