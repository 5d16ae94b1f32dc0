//go:build findings

package client_test

import (
	"testing"

	"kestrel.example/kestrel/client"
)

// The validators at a and b are revoked, and agree on a false list. The one at c tells the truth, and d and e are lost.
func TestAClientDoesNotStartOnTheWordOfTwoRevokedValidators(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 2, sites[2:])
	sites[1].list.Store(sites[0].list.Load())
	sites[3].server.Close()
	sites[4].server.Close()
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		return
	}
	defer c.Close()
	if asksThief(t, c, sites[0]) {
		t.Error("the client asked a revoked validator")
	}
}
