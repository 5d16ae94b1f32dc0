//go:build findings

package client_test

import (
	"testing"

	"kestrel.example/kestrel/client"
)

// Bug 1384. The validators at a and b are revoked, c has an old map, and d and e are lost.
func TestANewClientAsksNoRevokedValidatorWhileTheSitesThatKnowAreLost(t *testing.T) {
	sites, config := startWithThief(t)
	give(signedList(1, sites, mapReplicas(2, 3, 4)), sites...)
	give(signedList(2, sites[2:], mapReplicas(2, 3, 4)), sites[3:]...)
	sites[3].server.Close()
	sites[4].server.Close()
	if c, err := client.Dial(t.Context(), config); err == nil {
		defer c.Close()
		if asksThief(t, c, sites[0]) {
			t.Error("the client asked a thief")
		}
	}
}

// Bug 1384. The thief at a also holds the credentials of three of the map's replicas.
func TestThreeMapCredentialsKeepNoNewClientFromStarting(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 2, sites[1:])
	give(signedList(9, sites[:1], mapReplicas(0, 1, 2)), sites[0])
	if c := dial(t, config); asksThief(t, c, sites[0]) {
		t.Error("the client asked the thief")
	}
}
