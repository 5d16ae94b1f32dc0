package wallet

import (
	"context"
	"errors"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
)

// A sale changes nothing at the cluster but for its mark, so it is reported only once that has arrived. The sale must be
// saved first, or a copy from between the two would know the mark and lack the sale. So a call that gives up has kept the coin or the
// token, and a repeat must be able to report it. A key sees to that. A call that has none leaves a row in unreportedTable, which one repeat takes.

var errUnmarked = passing(errors.New("hand nothing over yet, since the cluster does not have the wallet's mark of this sale: try again"))

// markSale is [Wallet.markChange] that fails unless the cluster has a twin of the mark. It gives [ErrStale] if another copy has gone further.
func (w *Wallet) markSale(ctx context.Context, c Cluster) error {
	s, f := w.store, w.store.fence
	if !s.fenced {
		return nil
	} else if err := w.view(account.mayPay); err != nil {
		return err
	}
	change := f.changes.Add(1)
	s.beginMark(ctx, c, change)()
	ctx, cancel := briefly(ctx, salePatience)
	defer cancel()
	waits := func() bool { return max(f.marked.Load(), f.shown.Load()) < change }
	for tried := f.tried.Load(); waits(); tried = f.tried.Load() {
		if err := s.db.Err(); err != nil {
			return err
		} else if ctx.Err() != nil {
			return errUnmarked
		}
		select {
		case <-*tried:
		case <-ctx.Done():
		case f.turn <- struct{}{}:
			if waits() && s.sendMarks(ctx, c, false) != nil && waits() {
				sleep.For(ctx, askAgainInterval) // with the turn, since each try uses up a number
			}
			<-f.turn
		}
	}
	if f.shown.Load() < change { // the look before the mark has found another copy's
		return ErrStale
	}
	return nil
}

// markEarlierSales is for a call that reports a sale which another has saved. A store that has just been opened may have died before that one's mark.
// doubtful says that another copy has gone further, while some change here had no mark.
func (w *Wallet) markEarlierSales(ctx context.Context, c Cluster) (doubtful bool, _ error) {
	f := w.store.fence
	unmarked, err := read(w, func(a account) bool { return a.tx.Get(a.key(unmarkedTable)) != nil })
	if unmarked = unmarked || f.shown.Load() < f.changes.Load(); err != nil || !unmarked && f.shown.Load() > 0 {
		return false, err
	}
	if err = w.markSale(ctx, c); errors.Is(err, ErrStale) {
		return unmarked, nil
	}
	return false, err
}

// finishSale follows the commit of a sale, and fails unless it may be reported. If another copy turns out to
// have gone further, and so may have made the same sale, it calls doubt, unless an earlier call may have reported the sale.
func (w *Wallet) finishSale(ctx context.Context, c Cluster, coin money.Coin, key callerKey, repeated bool, doubt func(account)) error {
	switch err := w.markSale(ctx, c); {
	case errors.Is(err, ErrStale) && repeated:
		return nil
	case errors.Is(err, ErrStale):
		return w.update(func(a account) error { doubt(a); return nil })
	case err != nil && key.Name == "":
		return errors.Join(err, w.update(func(a account) error { save(a.tx, a.unreportedKey(coin), true); return nil }))
	default:
		return err
	}
}

func (a account) unreportedKey(coin money.Coin) []byte {
	return a.key(unreportedTable, coin.Append(nil))
}

func (a account) isUnreported(coin money.Coin) bool { return a.tx.Get(a.unreportedKey(coin)) != nil }

// retakeCoin is [account.takeCoin] for a sale that is unreported.
func (a account) retakeCoin(c Cluster, r Receipt, key callerKey) (t Taken) {
	a.tx.Set(a.unreportedKey(r.Coin), nil)
	a.useKey(key, money.Ref{}, nil)
	a.changeEntry(r, func(e *entry) { e.Key = key.Name })
	if t.Request, _ = a.request(r.Coin.Owner); a.history(c.Info()).mayLackDated(r.Ref.Expiry) {
		a.doubtSale(r, &t)
	}
	return t
}

// doubtSale records that another copy may have reported a sale.
func (a account) doubtSale(r Receipt, t *Taken) {
	a.changeEntry(r, func(e *entry) { e.Doubtful = true })
	t.Doubtful, t.stale = true, a.mayPay()
	if request, _ := a.request(r.Coin.Owner); request.Paid() {
		request.Doubtful = true
		a.setRequest(request)
		t.Request = request
	}
}

func (a account) changeEntry(r Receipt, change func(*entry)) {
	var e entry
	if key := a.coinKey(r.Coin, r.Ref.Expiry); load(a.tx, key, &e) {
		change(&e)
		save(a.tx, key, e)
	}
}
