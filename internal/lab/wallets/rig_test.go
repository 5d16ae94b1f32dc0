package wallets

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const commandVariable = "KESTREL_WALLET_COMMAND"

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	if os.Getenv(victimVariable) != "" {
		beVictim(os.Args[1], os.Args[2], os.Args[3])
	}
	if os.Getenv(serviceVariable) != "" {
		beService()
	}
	if os.Getenv(commandVariable) != "" {
		cli.Kestrel()
		os.Exit(0)
	}
	m.Run()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A rig is a local cluster, and a provider that can mint there.
type rig struct {
	*local.Cluster
	c *client.Client

	mu        sync.Mutex
	authority money.Coin
}

func start(t testing.TB, network wan.Network) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 4}}
	r := &rig{Cluster: must(local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: plan, Network: network}))}
	t.Cleanup(r.Close)
	r.c = must(r.Config.Connect(ctx, protocol.Provider, "", 0))
	t.Cleanup(r.c.Close)
	r.authority = money.GenesisAuthority(r.c.Info().Network, r.c.Info().Issuer)
	return r
}

// settle signs and submits a payment, and returns a receipt for each output.
func (r *rig) settle(p money.Payment, keys ...money.PrivateKey) (receipts []wallet.Receipt) {
	p.Network, p.Expiry, p.Nonce = r.c.Info().Network, r.c.Info().Expiry(), rand.Uint64()
	id, ref := p.Sign(keys...), p.Ref()
	if result := must(r.c.Submit(context.Background(), p.Encode())); !result.Confirmed() {
		panic(result)
	}
	for i := range p.Outputs {
		receipts = append(receipts, wallet.Receipt{Ref: ref, Coin: p.Coin(id, i)})
	}
	return receipts
}

// mint makes coins of random values up to a limit.
func (r *rig) mint(to money.Owner, coins int, limit uint64) (receipts []wallet.Receipt, total uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys := must(r.Config.TrialIssuerKeys())
	for len(receipts) < coins {
		p := money.Payment{Kind: money.Mint, Inputs: []money.Coin{r.authority}, Outputs: []money.Output{r.authority.Output}}
		for range min(coins-len(receipts), money.MaxOutputs-1) {
			value := 1 + rand.N(limit)
			p.Outputs, p.Amount = append(p.Outputs, money.Output{Owner: to, Value: value}), p.Amount+value
		}
		made := r.settle(p, keys...)
		r.authority, receipts, total = made[0].Coin, append(receipts, made[1:]...), total+p.Amount
	}
	return receipts, total
}

// fund mints coins for a wallet, which receives each in the ordinary way.
func (r *rig) fund(w *wallet.Wallet, coins int, limit uint64) uint64 {
	receipts, total := r.mint(w.Address(), coins, limit)
	var group errgroup.Group
	group.SetLimit(4000)
	for _, receipt := range receipts {
		group.Go(func() (err error) {
			for range 100 { // the cluster may say "try again"
				if _, err = w.Receive(context.Background(), r.c, receipt); err == nil {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	check(group.Wait())
	return total
}
