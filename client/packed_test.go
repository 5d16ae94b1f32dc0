package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/money"
)

// A packer says that coins of odd value are absent. While it is old, it does not see packed ones.
type packer struct {
	apiconnect.ProviderServiceClient
	old    atomic.Bool
	packed atomic.Int64
}

func (p *packer) Coins(_ context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	response := &api.CoinsResponse{TakesPacked: !p.old.Load()}
	coins, err := money.DecodeCoins(r.Msg.PackedCoins, api.MaxRequestItems)
	if p.packed.Add(int64(len(coins))); p.old.Load() {
		coins = nil
	}
	for _, message := range r.Msg.Coins {
		coins = append(coins, money.Coin{Output: money.Output{Value: message.Value}})
	}
	for _, coin := range coins {
		response.States = append(response.States, api.CoinState_COIN_STATE_UNSPENT+api.CoinState(coin.Value%2))
	}
	return connect.NewResponse(response), err
}

func TestQuestionsArePackedOnlyForAValidatorThatTakesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, home := fiveSites(t, 1<<20), new(packer)
		for i, site := range c.validators() {
			if site[0].address, site[0].provider = site[0].site, new(packer); i == 0 {
				site[0].provider = home
			}
		}
		for _, step := range []struct {
			old    bool
			packed int64
		}{{true, 0}, {true, 0}, {false, 0}, {false, 2}, {true, 4}, {true, 4}} {
			home.old.Store(step.old)
			c.detour.Store(nil)
			states, err := c.askCoins(t.Context(), []money.Coin{{Output: money.Output{Value: 1}}, {Output: money.Output{Value: 2}}})
			if err != nil || !slices.Equal(states, []api.CoinState{api.CoinState_COIN_STATE_ABSENT, api.CoinState_COIN_STATE_UNSPENT}) || home.packed.Load() != step.packed {
				t.Fatalf("%+v: %v, %v, after %d packed coins", step, states, err, home.packed.Load())
			}
		}
	})
}
