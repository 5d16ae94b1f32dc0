package wallet_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A ledgerStuckFor never answers one owner's payments.
type ledgerStuckFor struct {
	*ledger
	owner money.Owner
}

func (l ledgerStuckFor) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	var p money.Payment
	if must(p.Decode(raw)); p.Inputs[0].Owner == l.owner {
		<-ctx.Done()
		return client.Result{}, ctx.Err()
	}
	return l.ledger.Submit(ctx, raw)
}

func TestOneOwnersStuckPaymentHoldsUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLedger()
		stuck := funded(t, l, 100)
		ann := testWallet{Wallet: must(stuck.store.AddWallet("ann"))}
		ann.receiveAll(t, l, l.give(ann.Address(), 1, 100))
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		l.before = away
		wantErrorIs(t, errorOf(stuck.Pay(ctx, l, stranger, 5)), wallet.ErrPending)
		l.before = nil
		go stuck.store.Maintain(ctx, ledgerStuckFor{l, stuck.Address()}, func(error) {})
		time.Sleep(time.Second)
		short, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		wantErrorIs(t, errorOf(ann.Pay(short, ledgerStuckFor{l, ann.Address()}, stranger, 5)), wallet.ErrPending)
		time.Sleep(time.Second)
		wantSpendable(t, ann, 95)
	})
}
