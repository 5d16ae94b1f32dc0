//go:build long || tooling

package client_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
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
	for range 70 { // over two more rounds, since other calls ask for the list too
		if asksThief(t, c, sites[0]) {
			t.Fatal("the client asks the thief again")
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestARunningClientLeavesAValidatorOnceItIsRevoked(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 2, sites)
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if version := c.Info().KeyVersion; version != 0 {
		t.Errorf("the client took key version %d from the thief", version)
	}
	publish(sites, 3, sites[1:])
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if !asksThief(t, c, sites[0]) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("the client still asks the thief")
		}
	}
}

// The thief is the only site that answers, or it has one honest site beside it.
func TestAClientDoesNotStartOnARevokedValidatorsWord(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		for _, lost := range []int{3, 4} {
			sites, config := startWithThief(t)
			publish(sites, 2, sites[1:])
			for _, site := range sites[len(sites)-lost:] {
				site.server.Close()
			}
			if _, err := client.Dial(t.Context(), config); !distrusts(err) {
				t.Errorf("with %d sites lost, Dial returned %v", lost, err)
			}
		}
	})
}

func TestTwoRevokedValidatorsThatAgreeDoNotStartAClient(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startWithThief(t)
		sites[1].list.Store(sites[0].list.Load())
		for _, site := range sites[2:] {
			site.server.Close()
		}
		if _, err := client.Dial(t.Context(), config); !distrusts(err) {
			t.Errorf("Dial returned %v", err)
		}
	})
}
