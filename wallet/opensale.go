package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
)

// A sale is saved first, and reported only once a turn has been won after it. So a call that gives up has kept the coin or the
// token, and a repeat must be able to report it. A key sees to that. A call that has none leaves a row in unreportedTable, which one repeat takes.
// A posted receipt's sale is reported by its request, so a post neither leaves that row nor takes it.
//
// Until then, another copy can make the same sale. So a sale is open, in openSaleTable, from its own commit until one that follows
// its turn, and nothing reports it before that. A sale that is still open when the wallet proves to have lost history is doubtful.

func (a account) openSaleKey(coin money.Coin) []byte { return a.key(openSaleTable, coinName(coin)) }

// openSale is for the change that makes a sale.
func (w *Wallet) openSale(a account, r Receipt) {
	if w.store.fenced {
		save(a.tx, a.openSaleKey(r.Coin), r.String())
	}
}

// winSale is [Wallet.takeTurnSoon] that tries again after any failure of the cluster, since the coin is kept and the buyer is waiting.
func (w *Wallet) winSale(ctx context.Context, c Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	for tries := 0; ; tries++ {
		if err := w.takeTurn(ctx, c); !errors.Is(err, errUnchecked) || !sleep.For(ctx, timing.Backoff(timing.Tick, askAgainInterval, tries)) {
			return err
		}
	}
}

// closeSale must succeed before a sale is reported, and its caller must then read whether the sale is doubtful.
func (w *Wallet) closeSale(ctx context.Context, c Cluster, r Receipt) error {
	isOpen := func(a account) bool { return a.tx.Get(a.openSaleKey(r.Coin)) != nil }
	if open, err := read(w, isOpen); !open {
		return err
	}
	err := w.winSale(ctx, c)
	stale := errors.Is(err, ErrStale)
	if err != nil && !stale {
		w.store.activity.touch(w.name)
		return fmt.Errorf("hand nothing over yet: %w", err)
	}
	return w.update(func(a account) error {
		if !isOpen(a) { // another call has closed it, and may have reported it
			return nil
		}
		if a.tx.Set(a.openSaleKey(r.Coin), nil); stale || a.history(c.Info()).mayLackDated(r.Ref.Expiry) {
			a.doubtSale(r)
		}
		return nil
	})
}

// finishSale is [Wallet.closeSale] for a call that has been shown the receipt or the token.
func (w *Wallet) finishSale(ctx context.Context, c Cluster, r Receipt, leavesToRepeat bool) error {
	err := w.closeSale(ctx, c, r)
	if err != nil && leavesToRepeat {
		return errors.Join(err, w.update(func(a account) error { save(a.tx, a.unreportedKey(r.Coin), true); return nil }))
	}
	return err
}

// closeRequest is [Wallet.closeSale] for a request that is pending. It returns the request as it then stands.
func (w *Wallet) closeRequest(ctx context.Context, c Cluster, pending Request) (Request, error) {
	paid, err := read(w, func(a account) Request { r, _ := a.request(pending.To); return r })
	if err := cmp.Or(err, w.closeSaleOf(ctx, c, paid.PaidBy, paid.To)); err != nil {
		return Request{}, err
	}
	return w.Request(pending.Reference)
}

// closeSaleOf is [Wallet.closeSale] for what a payment has sent to an address, if that sale is open.
func (w *Wallet) closeSaleOf(ctx context.Context, c Cluster, payment money.ID, to money.Owner) error {
	open, err := read(w, func(a account) Receipt { return a.openSaleOf(payment, to) })
	if err != nil || open == (Receipt{}) {
		return err
	}
	return w.closeSale(ctx, c, open)
}

// closeSales is [Wallet.closeSale] for all that are open, as a crash or an outage leaves them.
func (w *Wallet) closeSales(ctx context.Context, c Cluster) error {
	open, err := read(w, func(a account) []Receipt { return a.openSales(nil) })
	return cmp.Or(err, forEach(maxParallel, open, func(r Receipt) error { return w.closeSale(ctx, c, r) }))
}

// openSales returns those whose payments' ids have a prefix.
func (a account) openSales(prefix []byte) []Receipt {
	return mapAll(decodeAll[string](a.tx.Ascend(a.key(openSaleTable, prefix), nil)), func(text string) Receipt { return must(ParseReceipt(text)) })
}

func (a account) openSaleOf(payment money.ID, to money.Owner) (found Receipt) {
	for _, r := range a.openSales(payment[:]) {
		if r.Coin.Owner == to {
			found = r
		}
	}
	return found
}

// asShown returns a request as any caller may see it, which is unpaid while its sale is open.
func (a account) asShown(r Request) Request {
	if r.Paid() && a.openSaleOf(r.PaidBy, r.To) != (Receipt{}) {
		r.PaidBy, r.Doubtful, r.Pending = money.ID{}, false, true
	}
	return r
}

func (a account) unreportedKey(coin money.Coin) []byte {
	return a.key(unreportedTable, coin.Append(nil))
}

func (a account) isUnreported(coin money.Coin) bool { return a.tx.Get(a.unreportedKey(coin)) != nil }

// retakeCoin is [account.takeCoin] for a sale that is unreported.
func (a account) retakeCoin(r Receipt, key callerKey) {
	a.tx.Set(a.unreportedKey(r.Coin), nil)
	a.useKey(key, money.Ref{}, nil)
	a.changeEntry(r, func(e *entry) { e.Key = key.Name })
}

// doubtSale records that another copy may have reported the sale of a receipt or a token.
func (a account) doubtSale(r Receipt) {
	a.changeEntry(r, func(e *entry) { e.Doubtful = true })
	if request, _ := a.request(r.Coin.Owner); request.Paid() {
		request.Doubtful = true
		a.setRequest(request)
	}
	var token takenToken
	if row := a.key(tokenTable, coinName(r.Coin)); load(a.tx, row, &token) {
		token.Doubtful = true
		save(a.tx, row, token)
	}
}

func (a account) changeEntry(r Receipt, change func(*entry)) {
	var e entry
	if key := a.coinKey(r.Coin, r.Ref.Expiry); load(a.tx, key, &e) {
		change(&e)
		save(a.tx, key, e)
	}
}
