package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// The tour's sums, in minor units.
const (
	mintAmount  = 1_000_000
	wageAmount  = 50_000
	priceAmount = 2_500
	cheatAmount = 100
	tipAmount   = 300
)

// A person is an open wallet with a name.
type person struct {
	*wallet.Wallet
	name string
}

func (d *demo) walletPath(name string) string { return filepath.Join(d.Dir, name+".wallet") }

// openWallet opens or creates a wallet, and finishes whatever an earlier run left pending.
func (d *demo) openWallet(ctx context.Context, path string) (*wallet.Wallet, error) {
	info := d.near.Info()
	w, err := wallet.OpenOrCreate(path, info.Network, info.Issuer)
	if err != nil {
		return nil, err
	}
	if err := w.Resume(ctx, d.near); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// tour tells the story. It then closes the wallets, for the reader to use.
func (d *demo) tour(ctx context.Context) (err error) {
	issuer, alice, bob, traffic := person{name: "The issuer"}, person{name: "Alice"}, person{name: "Bob"}, person{name: "the background traffic"}
	for p, path := range map[*person]string{
		&issuer:  d.sites.Config.IssuerWalletPath(),
		&alice:   d.walletPath("alice"),
		&bob:     d.walletPath("bob"),
		&traffic: d.walletPath(trafficWallet),
	} {
		if p.Wallet, err = d.openWallet(ctx, path); err != nil {
			return err
		}
		defer p.Close()
	}
	for _, step := range []struct {
		title string
		run   func() error
	}{
		{"Money", func() error { return d.provide(ctx, issuer, alice, traffic) }},
		{"A payment", func() error { return d.payAndReceive(ctx, alice, bob, priceAmount) }},
		{"A double spend", func() error { return d.doubleSpend(ctx, alice, bob) }},
		{"A tip, which Bob has yet to pick up", func() error { return d.leaveTip(ctx, alice, bob) }},
		{"An audit, summed from the hashes that the shards hold", func() error { return d.audit(ctx) }},
	} {
		d.say("\n%s", step.title)
		if err := step.run(); err != nil {
			return err
		}
	}
	return nil
}

// provide mints and hands out money, but only as far as earlier runs have not.
func (d *demo) provide(ctx context.Context, issuer, alice, traffic person) error {
	held, err := issuer.Balance()
	if err != nil {
		return err
	}
	if held.Spendable < 2*wageAmount {
		if err := d.mint(ctx, issuer); err != nil {
			return err
		}
	}
	for _, p := range []person{alice, traffic} {
		held, err := p.Balance()
		if err == nil && held.Spendable < priceAmount+cheatAmount+tipAmount {
			err = d.payAndReceive(ctx, issuer, p, wageAmount)
		}
		if err != nil {
			return err
		}
	}
	its, err1 := issuer.Balance()
	hers, err2 := alice.Balance()
	d.say("  The issuer holds %d, and Alice %d.", its.Spendable, hers.Spendable)
	return errors.Join(err1, err2)
}

func (d *demo) mint(ctx context.Context, issuer person) error {
	keys, err := d.sites.Config.TrialIssuerKeys()
	if err != nil {
		return err
	}
	order, err := issuer.PrepareMint(ctx, d.near, issuer.Address(), mintAmount, 0)
	if err != nil {
		return err
	}
	signers := keys[:order.Issuer().Threshold()]
	for _, key := range signers {
		if err := order.Sign(key); err != nil {
			return err
		}
	}
	what := fmt.Sprintf("%d of the issuer's %d keys mint %d", len(signers), len(keys), mintAmount)
	_, err = d.narrate(ctx, what, func() (wallet.Payment, error) { return issuer.Submit(ctx, d.near, order) })
	return err
}

// narrate times a payment that ought to be confirmed, and returns its receipt. A slow machine can leave it pending, so send must be safe to repeat.
func (d *demo) narrate(ctx context.Context, what string, send func() (wallet.Payment, error)) (wallet.Receipt, error) {
	began := time.Now()
	p, err := send()
	for errors.Is(err, wallet.ErrPending) && sleep.For(ctx, timing.Repeat) {
		p, err = send()
	}
	if err != nil {
		return wallet.Receipt{}, fmt.Errorf("%s: %w", what, err)
	}
	if !p.Result.Confirmed() {
		return wallet.Receipt{}, fmt.Errorf("%s: %s", what, p.Result)
	}
	d.say("  %s: %s in %d ms.", what, p.Result, time.Since(began).Milliseconds())
	receipt, _ := p.Receipt()
	return receipt, nil
}

func (d *demo) pay(ctx context.Context, from person, name string, to money.Owner, amount uint64) (wallet.Receipt, error) {
	what := fmt.Sprintf("%s pays %s %d", from.name, name, amount)
	key := wallet.WithKey(rand.Text())
	return d.narrate(ctx, what, func() (wallet.Payment, error) { return from.Pay(ctx, d.near, to, amount, key) })
}

func (d *demo) payAndReceive(ctx context.Context, from, to person, amount uint64) error {
	receipt, err := d.pay(ctx, from, to.name, to.Address(), amount)
	if err != nil {
		return err
	}
	return to.receive(ctx, d.far, receipt)
}

// receive asks again if the wallet runs out of patience before the demo does, as it can on a slow machine.
func (p person) receive(ctx context.Context, via *client.Client, receipt wallet.Receipt) error {
	for repeated := false; ; repeated = true {
		_, err := p.Receive(ctx, via, receipt)
		if repeated && errors.Is(err, wallet.ErrReceived) {
			return nil
		} else if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

func (d *demo) leaveTip(ctx context.Context, alice, bob person) (err error) {
	d.alice = alice.Address()
	d.tip, err = d.pay(ctx, alice, bob.name, bob.Address(), tipAmount)
	return err
}

// doubleSpend has Mallory spend one coin at two sites in the same instant.
func (d *demo) doubleSpend(ctx context.Context, alice, bob person) error {
	mallory := money.GenerateKey()
	loan, err := d.pay(ctx, alice, "Mallory", mallory.Owner(), cheatAmount)
	if err != nil {
		return err
	}
	d.say("  Mallory spends that one coin twice, at the same instant:")
	rivals := []*struct {
		payee   person
		via     *client.Client
		receipt wallet.Receipt
		result  client.Result
	}{{payee: alice, via: d.near}, {payee: bob, via: d.far}}
	var race errgroup.Group
	for _, r := range rivals {
		race.Go(func() (err error) {
			p := transfer(r.via.Info(), mallory, []money.Coin{loan.Coin}, r.payee.Address(), cheatAmount)
			r.receipt, _ = wallet.Payment{Payment: p}.Receipt()
			r.result, err = r.via.Submit(ctx, p.Encode())
			return err
		})
	}
	if err := race.Wait(); err != nil {
		return err
	}
	for _, r := range rivals {
		d.say("    to %s, through site %s: %s.", r.payee.name, r.result.Site, r.result)
		if r.result.Confirmed() {
			err = r.payee.receive(ctx, d.near, r.receipt)
		}
	}
	if rivals[0].result.Confirmed() == rivals[1].result.Confirmed() {
		return errors.New("exactly one of the two should have been confirmed")
	}
	return err
}

// transfer returns a signed payment that turns a key's coins into new ones of the given values.
func transfer(info client.Info, key money.PrivateKey, coins []money.Coin, to money.Owner, values ...uint64) money.Payment {
	p := money.Payment{Network: info.Network, Expiry: info.Expiry(), Inputs: coins}
	for _, value := range values {
		p.Outputs = append(p.Outputs, money.Output{KeyVersion: info.KeyVersion, Owner: to, Value: value})
	}
	p.Sign(key)
	return p
}

func (d *demo) audit(ctx context.Context) error {
	a, err := d.auditor.Audit(ctx)
	if err != nil {
		return err
	}
	d.say("  %s unspent in %d coins; %s minted, %s redeemed.", a.UnspentValue, a.Coins, a.Minted, a.Redeemed)
	if !a.Balanced {
		return errors.New("the audit does not balance")
	}
	d.say("  The audit balances.")
	return nil
}
