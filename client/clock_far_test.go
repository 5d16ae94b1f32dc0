package client_test

import (
	"net/http"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
)

// The client's clock and its site's are an hour slow. The other sites answer after a round trip of four seconds, and a second lost on a validator that hangs.
func TestFarSitesCorrectAWrongClockAtHome(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		sites[0].skew.Store(int64(-time.Hour))
		for _, site := range sites[1:] {
			near := site.server.Config.Handler
			site.server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				select {
				case <-time.After(5100 * time.Millisecond):
					near.ServeHTTP(w, r)
				case <-r.Context().Done():
				}
			})
		}
		if offset := dial(t, config).Info().ClockOffset; (offset - time.Hour).Abs() > 10*time.Second {
			t.Errorf("the cluster's clock is taken to be %v ahead, not 1h", offset)
		}
	})
}
