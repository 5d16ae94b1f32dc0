package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	// crampedBytes leaves a shard room for about 5,000 coins.
	crampedBytes = 400 << 10
	// A note is a coin that splits into so many coins of value one.
	noteValue = 500
	notes     = 20
)

// A cramped is a cluster of real processes with one small shard, and its only payer.
type cramped struct {
	*local.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
	key    money.PrivateKey
}

func startCramped(t *testing.T) *cramped {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	running, err := local.Start(ctx, local.Options{
		Dir:  t.TempDir(),
		Plan: cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}},
		Prepare: func(c *cluster.Cluster) error {
			c.Tunables.ShardMemoryLimitBytes = crampedBytes
			return c.Save()
		},
	})
	c := &cramped{Cluster: running, t: t, ctx: ctx, key: money.GenerateKey()}
	c.check(err)
	t.Cleanup(c.Close)
	_, err = c.Kestrel(ctx, "credential", "limit", "--dust", cluster.DefaultName, fmt.Sprint(100*notes*noteValue)) // so that dust can fill the shard
	c.check(err)
	c.check(c.AwaitMap(ctx))
	c.client, err = c.Config.Connect(ctx, protocol.Provider, "", 0)
	c.check(err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *cramped) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// payment is unsigned, and makes n coins of one value.
func (c *cramped) payment(inputs []money.Coin, n int, value uint64) *money.Payment {
	info := c.client.Info()
	output := money.Output{KeyVersion: info.KeyVersion, Owner: c.key.Owner(), Value: value}
	return &money.Payment{Network: info.Network, Expiry: info.Expiry(), Inputs: inputs, Outputs: slices.Repeat([]money.Output{output}, n)}
}

// send waits until a payment is confirmed, or is first told that the shard is full.
// Either way it returns a function that waits for the payment's coins.
func (c *cramped) send(p *money.Payment, keys ...money.PrivateKey) (coins func() []money.Coin, refused bool) {
	c.t.Helper()
	id, done := p.Sign(keys...), make(chan struct{})
	full := make(chan struct{}, 1)
	var result client.Result
	deadline, _ := c.ctx.Deadline()
	c.check(c.client.Send(client.Request{
		Payment:  p.Encode(),
		Deadline: deadline,
		Done:     func(r client.Result) { result = r; close(done) },
		Observe: func(r client.Result) {
			if r.Reason == api.Reason_REASON_SHARD_FULL && len(full) == 0 {
				full <- struct{}{}
			}
		},
	}))
	select {
	case <-done:
	case <-full:
		refused = true
	}
	return func() (coins []money.Coin) {
		c.t.Helper()
		if <-done; !result.Confirmed() {
			c.t.Fatalf("a payment of %d coins into %d ended as %s", len(p.Inputs), len(p.Outputs), result)
		}
		for i := range p.Outputs {
			coins = append(coins, p.Coin(id, i))
		}
		return coins
	}, refused
}

func (c *cramped) mintNotes() []money.Coin {
	info := c.client.Info()
	authority := money.GenesisAuthority(info.Network, info.Issuer)
	p := c.payment([]money.Coin{authority}, notes, noteValue)
	p.Kind, p.Amount, p.Outputs = money.Mint, notes*noteValue, slices.Insert(p.Outputs, 0, authority.Output)
	keys, err := c.Config.TrialIssuerKeys()
	c.check(err)
	coins, _ := c.send(p, keys[:info.Issuer.Threshold()]...)
	return coins()[1:]
}

// merge must be taken however full the shard is.
func (c *cramped) merge(coins []money.Coin) {
	c.t.Helper()
	merged, refused := c.send(c.payment(coins, 1, uint64(len(coins))), c.key)
	if refused {
		c.t.Fatal("a merge was refused")
	}
	merged()
}

// awaitAlarm waits until `kestrel status` does or does not say that memory is short.
func (c *cramped) awaitAlarm(raised bool) {
	c.t.Helper()
	for ; ; time.Sleep(50 * time.Millisecond) {
		var out strings.Builder
		err := execute(c.ctx, "", &out, "status", "--cluster", c.Config.Path())
		if err == nil && strings.Contains(out.String(), "Memory is nearly full on shard-0-") == raised {
			return
		} else if c.ctx.Err() != nil {
			c.t.Fatalf("waiting for the alarm to be %t, status says %s%v", raised, &out, err)
		}
	}
}
