package client_test

import (
	"testing"
	"time"
)

// The client's host takes its time from the same bad server as its home site. The true time is an hour later.
func TestAWrongClockThatTheClientSharesDoesNotMoveTheExpiry(t *testing.T) {
	for wrong := 1; wrong <= 2; wrong++ {
		sites, config := start(t)
		for _, site := range sites[:wrong] {
			site.skew.Store(int64(-time.Hour))
		}
		if offset := dial(t, config).Info().ClockOffset; (offset - time.Hour).Abs() > time.Minute {
			t.Errorf("with %d slow clocks, the cluster's is taken to be %v ahead, not 1h", wrong, offset)
		}
	}
}
