//go:build long || tooling

package client_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

func TestARunningClientTakesANewCoinKey(t *testing.T) {
	t.Parallel()
	sites, config := startWithThief(t)
	publish(sites, 2, sites)
	c := dial(t, config)
	activated := &api.InfoResponse{MapVersion: 3, KeyVersion: 1, Validators: sites[1].list.Load().Validators}
	for _, site := range sites[1:] {
		site.list.Store(activated)
	}
	for began := time.Now(); c.Info().KeyVersion != 1; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("new coins still take version %d", c.Info().KeyVersion)
		}
	}
}
