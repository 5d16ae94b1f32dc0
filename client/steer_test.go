package client_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/money"
)

func TestSteeringLeavesHomeOnlyWhileItsPaymentsAreLate(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		config.OneSite = true
		c := dial(t, config)
		info, nonce := c.Info(), uint64(0)
		draft := func() *money.Payment {
			output := money.Output{Owner: money.KeyFromSeed(money.Seed{1}).Owner(), Value: 1}
			nonce += 1000
			return &money.Payment{
				Network: network, Kind: money.Transfer, Expiry: info.Expiry(), Nonce: nonce,
				Inputs: []money.Coin{{Output: output}}, Outputs: []money.Output{output},
			}
		}
		send := func(answer api.Reason, payments int) {
			for _, site := range sites {
				site.reason.Store(int32(answer))
			}
			for range payments {
				p := draft()
				info.Steer(p)
				p.Sign(money.KeyFromSeed(money.Seed{1}))
				if err := c.Send(client.Request{Payment: p.Encode(), Done: func(client.Result) {}}); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(3 * time.Second)
		}
		away := func() (count int) {
			for range 100 {
				if info.Steer(draft()).ID(network).Site() != 0 {
					count++
				}
			}
			return count
		}
		send(api.Reason_REASON_SETTLED, 50)
		if n := away(); n > 0 {
			t.Errorf("%d of 100 payments leave a prompt home", n)
		}
		send(api.Reason_REASON_SHARD_STALLED, 50)
		if n := away(); n < 40 {
			t.Errorf("%d of 100 payments leave a home that has settled nothing for 3 s, and 80 should", n)
		}
		send(api.Reason_REASON_SETTLED, 0)
		if n := away(); n > 0 {
			t.Errorf("%d of 100 payments leave a home that has caught up", n)
		}
	})
}
