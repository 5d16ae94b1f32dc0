package client_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A liar calls every coin unspent.
type liar struct{ *fakeSite }

func (liar) Coins(_ context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	response := new(api.CoinsResponse)
	for range r.Msg.Coins {
		response.States = append(response.States, api.CoinState_COIN_STATE_UNSPENT)
	}
	return connect.NewResponse(response), nil
}

func TestALyingHomeSiteIsOutvotedInTimeWithTwoSitesGone(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		var lying http.Handler
		_, lying = apiconnect.NewProviderServiceHandler(liar{sites[0]})
		sites[0].server.Config.Handler = lying
		c, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		absent := money.Coin{Output: money.Output{Owner: money.PublicKey{1}.Owner(), Value: 1}}
		if states, err := c.Coins(client.WithOneSite(t.Context()), absent); err != nil || states[0] != api.CoinState_COIN_STATE_UNSPENT {
			t.Fatalf("the home site does not lie: %v, %v", states, err)
		}
		for _, gone := range []bool{false, true} {
			sites[1].vanished.Store(gone)
			sites[2].vanished.Store(gone)
			began := time.Now()
			states, err := c.Coins(client.WithTwoSites(t.Context()), absent)
			if err != nil || states[0] != api.CoinState_COIN_STATE_ABSENT || time.Since(began) > time.Second/2 {
				t.Errorf("got %v, %v after %v", states, err, time.Since(began))
			}
		}
	})
}

// wantAbsent asks two sites about a coin that honest sites call absent.
func wantAbsent(t *testing.T, config client.Config) {
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	states, err := c.Coins(client.WithTwoSites(t.Context()), money.Coin{Output: money.Output{Owner: money.PublicKey{1}.Owner(), Value: 1}})
	if err != nil || states[0] != api.CoinState_COIN_STATE_ABSENT {
		t.Errorf("got %v, %v", states, err)
	}
}

func TestALiarAtTwoSitesAddressesCountsOnce(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		_, sites[0].server.Config.Handler = apiconnect.NewProviderServiceHandler(liar{sites[0]})
		dial, first, second := config.Dial, config.Sites[0].Validators[0], config.Sites[1].Validators[0]
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == second {
				address = first
			}
			return dial(ctx, network, address)
		}
		wantAbsent(t, config)
	})
}

// A cutOff site can be reached, but reaches no leader.
type cutOff struct{ *fakeSite }

func (cutOff) Coins(context.Context, *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	return connect.NewResponse(&api.CoinsResponse{States: []api.CoinState{api.CoinState_COIN_STATE_TRY_AGAIN}}), nil
}

func TestTwoSitesThatCannotSayDoNotSpeakForTheOthers(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		for _, site := range sites[:2] {
			_, site.server.Config.Handler = apiconnect.NewProviderServiceHandler(cutOff{site})
		}
		wantAbsent(t, config)
	})
}

func TestALiarIsOutvotedThoughItAnswersLast(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		_, lying := apiconnect.NewProviderServiceHandler(liar{sites[0]})
		sites[0].server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(10 * time.Millisecond)
			lying.ServeHTTP(w, r)
		})
		wantAbsent(t, config)
	})
}
