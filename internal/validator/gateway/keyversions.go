package gateway

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// This file has the two rules that apply once the coin key has been replaced.

// oldKeyGrace is how long, beyond an admission window, payments may still make coins under a replaced key.
// It lets those that were signed already settle, and leaves time to restart the programs that read Info only once.
const oldKeyGrace = time.Hour

// keyChanges notes when this process first knew each version of the coin key to be in use.
type keyChanges struct {
	mu    sync.Mutex
	since []time.Time // from version 1
}

// oldestAllowed returns the least version that a new coin may have.
func (k *keyChanges) oldestAllowed(t *protocol.Topology, window time.Duration, now time.Time) (version uint8) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.since) < len(t.CoinKeys) {
		k.since = append(k.since, now)
	}
	k.since = k.since[:len(t.CoinKeys)]
	for _, since := range k.since {
		if t.Level >= release.Guards && now.Sub(since) > window+oldKeyGrace {
			version++
		}
	}
	return version
}

func (g *Gateway) oldestKeyVersion() uint8 {
	return g.keyChanges.oldestAllowed(&g.config.Cluster.Map().Topology, g.admissionWindow(), time.Now())
}

// watchCoinKeys lets the grace run at a validator that gets no payments, until ctx ends.
func (g *Gateway) watchCoinKeys(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, time.Minute) {
		g.oldestKeyVersion()
	}
}

// usesReplacedKey reports whether a payment could still settle, and would make a coin whose value the thief of an old key can read.
// An order or a reservation fixes its outputs long before it is sent, and nothing could take its place, so those are let through.
func usesReplacedKey(p *money.Payment, oldestAllowed uint8, now time.Time) bool {
	const clockError = time.Minute // by which the agreed time may trail ours
	return oldestAllowed > 0 && p.Kind == money.Transfer && len(p.Consents) == 0 && !mayBeMark(p) && p.Expiry >= now.Add(-clockError).Unix() &&
		slices.ContainsFunc(p.Outputs, func(o money.Output) bool { return o.KeyVersion < oldestAllowed })
}

// mayBeMark reports whether a payment only passes on one unit under the version that it had, which shows a thief no new amount.
// Wallets' marks do, and their bytes can never change.
func mayBeMark(p *money.Payment) bool {
	return len(p.Inputs) == 1 && len(p.Outputs) == 1 && p.Outputs[0] == p.Inputs[0].Output && p.Outputs[0].Value == 1
}

// A coinsRequest also says which of its coins had no key version in JSON. Protobuf's own encoding cannot tell that from 0.
type coinsRequest struct {
	api.CoinsRequest
	unversioned []int
}

// noteUnversioned reads a text that has been decoded already.
func (r *coinsRequest) noteUnversioned(text []byte) error {
	var given struct {
		Coins []struct {
			Camel any `json:"keyVersion"`
			Snake any `json:"key_version"`
		}
	}
	err := json.Unmarshal(text, &given)
	for i, coin := range given.Coins {
		if coin.Camel == nil && coin.Snake == nil {
			r.unversioned = append(r.unversioned, i)
		}
	}
	return err
}

// coinsOfAnyVersion is Coins, but does not call a coin absent for lack of its key version. A payment makes one coin at each index.
// So if that is unspent under a later version, the caller has forgotten to name it, or asks about a coin that was never made.
// "Unspent" would be false in one case and "absent" in the other, so the answer is "try again".
func (s providerService) coinsOfAnyVersion(ctx context.Context, r *connect.Request[coinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	response, err := s.Coins(ctx, connect.NewRequest(&r.Msg.CoinsRequest))
	if err != nil {
		return nil, err
	}
	states, doubted := response.Msg.States, r.Msg.unversioned
	for version := len(s.config.Cluster.Map().Topology.CoinKeys); version > 0; version-- {
		doubted = slices.DeleteFunc(doubted, func(i int) bool { return states[i] != api.CoinState_COIN_STATE_ABSENT })
		if len(doubted) == 0 {
			break
		}
		twins := new(api.CoinsRequest)
		for _, i := range doubted {
			r.Msg.Coins[i].KeyVersion = uint32(version)
			twins.Coins = append(twins.Coins, r.Msg.Coins[i])
		}
		found, err := s.Coins(ctx, connect.NewRequest(twins))
		if err != nil {
			return nil, err
		}
		for n, state := range found.Msg.States {
			if state != api.CoinState_COIN_STATE_ABSENT {
				states[doubted[n]] = api.CoinState_COIN_STATE_TRY_AGAIN
			}
		}
	}
	return response, nil
}
