//go:build long || tooling

package client_test

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The validators at a and b are revoked, and agree on a false list. The one at c tells the truth, and d and e are lost.
func TestAClientDoesNotStartOnTheWordOfTwoRevokedValidators(t *testing.T) {
	signers := mapReplicas(0, 1, 2)
	for name, lie := range map[string]func(sites []*listingSite) *api.InfoResponse{
		"a list of their own":         func(sites []*listingSite) *api.InfoResponse { return sites[0].list.Load() },
		"the list from before":        func(sites []*listingSite) *api.InfoResponse { return signedList(1, sites, signers) },
		"a later list that they sign": func(sites []*listingSite) *api.InfoResponse { return signedList(9, sites[:2], signers[:2]) },
		"the true list, as an old one": func(sites []*listingSite) *api.InfoResponse {
			return &api.InfoResponse{Validators: signedList(2, sites[2:], nil).Validators}
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Run(t, func(t *testing.T) {
				sites, config := startWithThief(t)
				give(signedList(2, sites[2:], signers), sites[2:]...)
				give(lie(sites), sites[:2]...)
				sites[3].server.Close()
				sites[4].server.Close()
				if _, err := client.Dial(t.Context(), config); !distrusts(err) {
					t.Errorf("Dial returned %v", err)
				}
			})
		})
	}
}

// Two sites are lost just after the revocation, so no three agree on a new list.
func TestARunningClientLeavesARevokedValidatorOnOneSitesProof(t *testing.T) {
	sites, config := startWithThief(t)
	give(signedList(1, sites, mapReplicas(0, 1, 2)), sites...)
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, site := range sites[3:] {
		site.server.CloseClientConnections()
		site.server.Close()
	}
	give(signedList(2, sites[1:], mapReplicas(0, 1, 2)), sites[1])
	for deadline := time.Now().Add(10 * time.Second); asksThief(t, c, sites[0]); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the client still asks the thief")
		}
	}
}

// The client starts on a list that has only the thieves' addresses and serials, since the honest sites are slow or silent just then.
func TestAClientLeavesAFalseListOnceAnHonestSiteAnswers(t *testing.T) {
	signers := mapReplicas(2, 3, 4)
	for name, stolen := range map[string]int{"three thieves": 3, "two thieves and a site with an old map": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites, config := startWithThief(t)
			thieves, lie := sites[:stolen], &api.InfoResponse{MapVersion: math.MaxUint64, KeyVersion: 9}
			for i, site := range sites {
				thief := thieves[i%len(thieves)].entry
				lie.Validators = append(lie.Validators, &api.ValidatorAddress{Site: site.entry.Site, Address: thief.Address, Serial: thief.Serial})
			}
			give(signedList(1, sites, signers), sites...)
			give(signedList(2, sites[stolen:], signers), sites[3:]...)
			give(lie, thieves...)
			var away atomic.Bool
			away.Store(true)
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if away.Load() && (address == sites[3].entry.Address || address == sites[4].entry.Address) {
					return nil, errors.New("no route")
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			c, err := client.Dial(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			away.Store(false)
			asked := func() (n int32) {
				for _, thief := range thieves {
					n += thief.lookups.Load()
				}
				return n
			}
			for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
				before := asked()
				if _, err := c.Coins(t.Context(), money.Coin{}); err == nil && asked() == before {
					break
				}
				if time.Now().After(deadline) {
					t.Fatal("the client still asks the thieves, or nobody")
				}
			}
			for range 50 { // the false addresses are still in use, beside the true ones
				if _, err := c.Coins(t.Context(), money.Coin{}); err != nil {
					t.Fatal(err)
				}
			}
			if asked() == 0 {
				t.Error("the client never took the false list")
			}
			give(sites[3].list.Load(), sites[2]) // three honest sites now agree, unless c is a thief
			for deadline := time.Now().Add(20 * time.Second); stolen == 2 && c.Info().KeyVersion == 9; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the client keeps the thieves' terms")
				}
			}
		})
	}
}

// Bug 5400. Each site has two validators. The five that an idle client uses are revoked, and go on giving the list from before.
func TestAnIdleClientLearnsInSecondsThatAllItsValidatorsAreRevoked(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		all, config := startWithThief(t)
		for at := range protocol.Site(protocol.Sites) {
			second := startListingSite(t, all[0].authority, protocol.Node{Role: protocol.Validator, Group: 1, Site: at})
			all, config.Sites[at].Validators = append(all, second), append(config.Sites[at].Validators, second.entry.Address)
		}
		give(signedList(1, all, mapReplicas(0, 1, 2)), all...)
		c := dial(t, config)
		defer c.Close()
		var thieves, honest []*listingSite
		for _, v := range all {
			if v.asked.Load() > 0 {
				thieves = append(thieves, v)
			} else {
				honest = append(honest, v)
			}
		}
		if len(thieves) != protocol.Sites {
			t.Fatalf("the client uses %d validators", len(thieves))
		}
		time.Sleep(10 * time.Second)
		give(signedList(2, honest, mapReplicas(0, 1, 2)), honest...)
		time.Sleep(3 * time.Second)
		for _, thief := range thieves {
			if asksThief(t, c, thief) {
				t.Errorf("the client still asks the thief at %s", thief.entry.Site)
			}
		}
	})
}
