//go:build findings

package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// Bug 174. The client ignores an error of a few seconds, even if that is more than half of the admission window.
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
