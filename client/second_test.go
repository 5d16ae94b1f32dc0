package client_test

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/money"
)

// The home site confirms a payment that the others reject. It may answer at a second site's address too.
func TestOneStolenValidatorDoesNotFoolAClientByDefault(t *testing.T) {
	for _, addresses := range []int{1, 2} {
		memnet.Run(t, func(t *testing.T) {
			sites, config := start(t)
			refuseAll(sites[1:], api.Reason_REASON_INPUT_ABSENT)
			_, sites[0].server.Config.Handler = apiconnect.NewProviderServiceHandler(liar{sites[0]})
			open, home, stolen := config.Dial, config.Sites[0].Validators[0], config.Sites[addresses-1].Validators[0]
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == stolen {
					address = home
				}
				return open(ctx, network, address)
			}
			c := dial(t, config)
			for i := range uint16(20) {
				if r, err := c.Submit(t.Context(), spend(c.Info(), i)); err != nil || r.Reason != api.Reason_REASON_INPUT_ABSENT {
					t.Fatalf("Submit gives %v, %v", r, err)
				}
			}
			if confirmed, _ := countClaims(filepath.Join(config.StateDir, "journal")); confirmed != 0 {
				t.Errorf("the journal claims %d of the lies", confirmed)
			}
			absent := money.Coin{Output: money.Output{Owner: money.PublicKey{1}.Owner(), Value: 1}}
			if states, err := c.Coins(t.Context(), absent); err != nil || states[0] != api.CoinState_COIN_STATE_ABSENT {
				t.Errorf("Coins gives %v, %v", states, err)
			}
		})
	}
}

func TestSubmitDoesNotFallBackOnOneSitesWord(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		refuseAll(sites[1:], api.Reason_REASON_UNAVAILABLE)
		c := dial(t, config)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if r, err := c.Submit(ctx, retail); r.Final() || err == nil {
			t.Errorf("got %v, %v", r, err)
		}
		if r, err := c.Submit(client.WithOneSite(t.Context()), retail); !r.Confirmed() {
			t.Errorf("a caller that wants one site's word got %v, %v", r, err)
		}
	})
}
