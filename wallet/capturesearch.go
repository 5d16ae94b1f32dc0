package wallet

import (
	"context"
	"fmt"
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// A long reservation can have been captured at 50,000 expiries, which under a rate limit are more than one call can ask about.
// So a search saves how far it has come, and a repeat goes on from there.

// searched is a row of searchTable. No capture was found that expires from From up to Until, which had passed when the search began.
type searched struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
}

// A captureTest returns the place of the one of some captures that has settled, or -1.
type captureTest func(some []money.Payment) (int, error)

// searchCaptures looks for the capture of an amount, the latest first.
func (w *Wallet) searchCaptures(c Cluster, t Token, amount uint64, test captureTest) (p money.Payment, found bool, _ error) {
	key := func(a account) []byte { return a.key(searchTable, coinName(t.receipt.Coin), bigEndian(amount)) }
	now := clusterTime(c.Info()).Unix()
	done := searched{now, now}
	if err := w.view(func(a account) error { load(a.tx, key(a), &done); return nil }); err != nil {
		return p, false, err
	}
	left := slices.DeleteFunc(t.captures(c.Info(), amount), func(p money.Payment) bool { return done.From <= p.Expiry && p.Expiry < done.Until })
	for before, atOnce := done, 16; len(left) > 0 && !found; atOnce = min(2*atOnce, api.MaxRequestItems) {
		some := left[:min(atOnce, len(left))]
		i, err := test(some)
		if err != nil {
			if done != before {
				w.update(func(a account) error { save(a.tx, key(a), done); return nil })
			}
			return p, false, err
		} else if found = i >= 0; found {
			p = some[i]
		}
		left, done.From = left[len(some):], min(done.From, some[len(some)-1].Expiry)
	}
	return p, found, w.update(func(a account) error {
		if a.tx.Get(key(a)) != nil {
			a.tx.Set(key(a), nil)
		}
		return nil
	})
}

// hasUnspent is the test of whether one of a capture's coins exists.
func hasUnspent(ctx context.Context, c Cluster, coinOf func(money.Payment) money.Coin) captureTest {
	return func(some []money.Payment) (int, error) {
		coins := mapAll(some, coinOf)
		unspent, _, err := lookUp(ctx, c, coins...)
		if len(unspent) == 0 {
			return -1, err
		}
		return slices.Index(coins, unspent[0]), nil
	}
}

// checkAllCaptured is for captures of the whole amount, which leave the payer no coin to find.
func (w *Wallet) checkAllCaptured(ctx context.Context, c Cluster, t Token) error {
	anyPruned := false
	_, found, err := w.searchCaptures(c, t, t.Amount(), func(some []money.Payment) (int, error) {
		reasons, err := clearOutcomes(ctx, c, mapAll(some, func(p money.Payment) money.Ref { return p.Ref() }))
		results := mapAll(reasons, func(r api.Reason) client.Result { return client.Result{Reason: r} })
		if i := slices.IndexFunc(results, client.Result.Confirmed); i >= 0 || !slices.ContainsFunc(results, forgotten) {
			return i, err
		}
		anyPruned = true
		return hasUnspent(ctx, c, takingsOf)(some)
	})
	if found || err != nil {
		return err
	} else if anyPruned {
		return fmt.Errorf("it is too old for the cluster to say whether all of it was captured: %w", ErrCaptured)
	}
	return fmt.Errorf("the merchant has not captured all of it: %w", ErrCaptured)
}
