package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	trafficWallet = "traffic"
	// Each of so many coins is spent again after a pause, for about 100 payments a second.
	trafficCoins     = 60
	meanTrafficPause = 500 * time.Millisecond
	// windDownTimeout is how long the traffic has to hand its coins back.
	windDownTimeout = 3 * time.Second
)

// runTraffic gives the console something to plot, until ctx ends.
//
// A wallet would save every payment, so the coins are lent to a key in memory
// and collected afterwards. If the demo is killed, or ends with no majority,
// those few minor units still count in audits but nobody can spend them.
func (d *demo) runTraffic(ctx context.Context) error {
	lingering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(windDownTimeout, cancel) })
	err := d.circulate(lingering, ctx.Done())
	if lingering.Err() != nil {
		return nil
	}
	return err
}

func (d *demo) circulate(ctx context.Context, stop <-chan struct{}) error {
	w, err := d.openWallet(ctx, d.walletPath(trafficWallet))
	if err != nil {
		return err
	}
	defer w.Close()
	key := money.GenerateKey()
	loan, err := w.Pay(ctx, d.near, key.Owner(), trafficCoins)
	if err != nil {
		return err
	}
	split, err := settle(ctx, d.near, key, []money.Coin{loan.Coin(loan.ID(), 0)}, key.Owner(), slices.Repeat([]uint64{1}, trafficCoins)...)
	if err != nil {
		return err
	}
	var group errgroup.Group
	coins := make([]money.Coin, trafficCoins)
	for i := range coins {
		coins[i] = split.Coin(split.ID(), i)
		group.Go(func() error { return keepSpending(ctx, stop, []*client.Client{d.near, d.far}[i%2], key, &coins[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	repayment, err := settle(ctx, d.near, key, coins, w.Address(), trafficCoins)
	if err != nil {
		return err
	}
	receipt, _ := wallet.Payment{Payment: repayment}.Receipt()
	_, err = w.Receive(ctx, d.near, receipt)
	return err
}

func keepSpending(ctx context.Context, stop <-chan struct{}, c *client.Client, key money.PrivateKey, coin *money.Coin) error {
	for {
		select {
		case <-stop:
			return nil
		case <-time.After(rand.N(2 * meanTrafficPause)):
		}
		p, err := settle(ctx, c, key, []money.Coin{*coin}, key.Owner(), coin.Value)
		if err != nil {
			return err
		}
		*coin = p.Coin(p.ID(), 0)
	}
}

// settle makes a transfer, afresh if it expires while too many sites are down.
func settle(ctx context.Context, c *client.Client, key money.PrivateKey, coins []money.Coin, to money.Owner, values ...uint64) (money.Payment, error) {
	for {
		p := transfer(c.Info(), key, coins, to, values...)
		result, err := c.Submit(ctx, p.Encode())
		if err != nil || result.Confirmed() {
			return p, err
		}
		if result.Reason != api.Reason_REASON_EXPIRED {
			return p, fmt.Errorf("a payment of the demo's own traffic was %s", result)
		}
	}
}
