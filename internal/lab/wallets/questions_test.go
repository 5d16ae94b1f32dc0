//go:build long

package wallets

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func (r *rig) newWallet(t *testing.T) *wallet.Wallet {
	w := must(wallet.OpenOrCreate(filepath.Join(t.TempDir(), "w"), r.c.Info().Network, r.c.Info().Issuer))
	t.Cleanup(func() { w.Close() })
	return w
}

// earlier is the cluster as a wallet saw it some time ago.
type earlier struct {
	*client.Client
	ago time.Duration
}

func (e earlier) Info() client.Info {
	info := e.Client.Info()
	info.ClockOffset -= e.ago
	return info
}

// signedMint returns an order with the command's default life of a day, which was prepared some time ago.
func (r *rig) signedMint(t *testing.T, w *wallet.Wallet, ago time.Duration) *wallet.Order {
	return r.sign(must(w.PrepareMint(t.Context(), earlier{r.c, ago}, w.Address(), 500, 24*time.Hour)))
}

func (r *rig) sign(order *wallet.Order) *wallet.Order {
	for _, key := range must(r.Config.TrialIssuerKeys()) {
		check(order.Sign(key))
	}
	return order
}

// persist repeats a call as a patient user would, and returns its last error.
func persist(t *testing.T, times int, pause time.Duration, call func(context.Context) error) (err error) {
	for range times {
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // as the commands allow
		err = call(ctx)
		if cancel(); err == nil {
			return nil
		}
		time.Sleep(pause)
	}
	return err
}

// docs/operating.md says to give each provider a limit. A limit should slow a wallet down, and not stop it.
func TestWalletWorksUnderItsProvidersRateLimit(t *testing.T) {
	r := start(t, wan.None)
	treasury, shop := r.newWallet(t), r.newWallet(t)
	order := r.signedMint(t, treasury, 23*time.Hour)
	must(r.Kestrel(t.Context(), "credential", "limit", "default", "1000"))
	check(r.AwaitMap(t.Context()))

	t.Run("an order that took 23 hours to sign is submitted", func(t *testing.T) {
		if err := persist(t, 4, 7*time.Second, func(ctx context.Context) error {
			_, err := treasury.Submit(ctx, r.c, order)
			return err
		}); err != nil {
			t.Error(err)
		}
	})

	must(r.Kestrel(t.Context(), "credential", "limit", "default", "0"))
	check(r.AwaitMap(t.Context()))
	must(treasury.Submit(t.Context(), r.c, order))
	r.authority = must(treasury.Authority())
	r.fund(shop, 1500, 100)
	must(r.Kestrel(t.Context(), "credential", "limit", "default", "1000"))
	check(r.AwaitMap(t.Context()))

	t.Run("the authority coin is recovered from that order", func(t *testing.T) {
		spare := r.newWallet(t)
		if err := persist(t, 4, 7*time.Second, func(ctx context.Context) error {
			_, err := spare.Submit(ctx, r.c, order)
			return err
		}); err != nil {
			t.Error(err)
		}
	})
	t.Run("a wallet of 1,500 coins is checked", func(t *testing.T) {
		if err := persist(t, 4, 7*time.Second, func(ctx context.Context) error { return shop.Check(ctx, r.c) }); err != nil {
			t.Error(err)
		}
	})
}

// A heldUp client gives up on a payment, whose bytes reach the cluster just after the next question about outcomes.
type heldUp struct {
	*client.Client
	raw []byte
}

func (h *heldUp) Submit(_ context.Context, raw []byte) (client.Result, error) {
	h.raw = raw
	return client.Result{}, context.DeadlineExceeded
}

func (h *heldUp) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := h.Client.Outcomes(ctx, refs...)
	if h.raw != nil {
		must(h.Client.Submit(ctx, h.raw))
		h.raw = nil
	}
	return results, err
}

func TestRedeemThatSettlesLateKeepsItsChangeOnAClusterThatPrunes(t *testing.T) {
	plan := cluster.Plan{
		Layout:                 protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 4},
		AdmissionWindowSeconds: 8, OutcomeBucketSeconds: 1, RetentionSeconds: 5,
	}
	r := &rig{Cluster: must(local.Start(t.Context(), local.Options{Dir: t.TempDir(), Plan: plan, Network: wan.None}))}
	t.Cleanup(r.Close)
	r.c = must(r.Config.Connect(t.Context(), protocol.Provider, "", 0))
	t.Cleanup(r.c.Close)
	w := r.newWallet(t)
	must(w.Submit(t.Context(), r.c, r.sign(must(w.PrepareMint(t.Context(), r.c, w.Address(), 1_000_000, 0)))))
	order := r.sign(must(w.PrepareRedeem(t.Context(), r.c, 100, time.Hour)))
	time.Sleep(20 * time.Second)

	link := &heldUp{Client: r.c}
	w.Submit(t.Context(), link, order)
	w.Resume(t.Context(), link)
	check(w.Resume(t.Context(), r.c))
	p, err := w.Submit(t.Context(), r.c, order)
	if b := must(w.Balance()); b.Spendable != 999_900 {
		t.Errorf("after redeeming 100 of 1,000,000 the wallet has %+v, and the order gives %q, %v", b, p.Result, err)
	}
}

// Nobody here asks for dust: each call pays one payee. It is the wallet that splits its change.
func TestOrdinaryPaymentsSettleWhenTheProvidersDustIsUsedUp(t *testing.T) {
	r := start(t, wan.None)
	w, payee := r.newWallet(t), money.GenerateKey().Owner()
	must(w.Submit(t.Context(), r.c, r.signedMint(t, w, 0)))
	must(r.Kestrel(t.Context(), "credential", "limit", "default", "1", "--dust"))
	check(r.AwaitMap(t.Context()))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	errs := make([]error, 10)
	var payers sync.WaitGroup
	for i := range errs {
		payers.Go(func() { _, errs[i] = w.Pay(ctx, r.c, payee, 1) })
	}
	payers.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Errorf("the wallet has %+v, after:\n%v", must(w.Balance()), err)
	}
}
