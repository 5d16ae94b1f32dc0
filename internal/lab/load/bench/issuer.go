package bench

import (
	"context"
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// An issuer mints through the issuer's own wallet, so that the authority coin is
// never lost, and is where the next run or `kestrel mint` will look for it.
type issuer struct {
	walletPath string
	keys       []money.PrivateKey
	client     *client.Client
	upToDate   bool // the wallet's authority coin is from our own last mint
}

func (i *issuer) Sign(p *money.Payment) { p.Sign(i.keys...) }

func (i *issuer) Mint(ctx context.Context, to money.Owner, amount uint64) (money.ID, client.Result, error) {
	w, err := wallet.OpenOrCreate(i.walletPath, i.client.Info().Network, i.client.Info().Issuer)
	if err != nil {
		return money.ID{}, client.Result{}, err
	}
	defer w.Close()
	mint, err := i.mint(ctx, w, to, amount)
	i.upToDate = mint.Result.Confirmed()
	return mint.ID(), mint.Result, err
}

func (i *issuer) mint(ctx context.Context, w *wallet.Wallet, to money.Owner, amount uint64) (wallet.Payment, error) {
	if err := w.Resume(ctx, i.client); err != nil {
		return wallet.Payment{}, err
	}
	var c wallet.Cluster = i.client
	if i.upToDate {
		c = unasked{i.client}
	}
	order, err := w.PrepareMint(ctx, c, to, amount, 0)
	if err != nil {
		return wallet.Payment{}, err
	}
	for _, key := range i.keys {
		if err := order.Sign(key); err != nil {
			return wallet.Payment{}, err
		}
	}
	return w.Submit(ctx, c, order)
}

// unasked spares a wallet the two questions that it asks before a mint, whose
// answers we know. They are no part of the payment, yet would count in its wait.
type unasked struct{ *client.Client }

func (unasked) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_UNSPENT}, len(coins)), nil
}

func (unasked) Outcomes(_ context.Context, refs ...money.Ref) ([]client.Result, error) {
	return slices.Repeat([]client.Result{{Reason: api.Reason_REASON_UNDECIDED}}, len(refs)), nil
}
