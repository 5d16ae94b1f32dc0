//go:build long || tooling

package client_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/client"
)

// Sites that lag can agree on a list from before a revocation.
func TestAClientDoesNotGoBackToAnOlderList(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 3, sites[1:])
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	publish(sites, 2, sites)
	secondRound := sites[1].asked.Load() + 2 // by when the first has had its effect
	for deadline := time.Now().Add(time.Minute); sites[1].asked.Load() < secondRound; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the client has stopped asking for the list")
		}
	}
	if asksThief(t, c, sites[0]) {
		t.Error("the client asks the thief again")
	}
}
