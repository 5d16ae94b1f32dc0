package wallet

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A payer's bank forgets a receipt once it is told that the coin is kept. So that is said only after the store has won a turn, and never while
// the wallet is stale: its bank may yet go back to a later copy, which must then get the receipt too.
//
// A coin at an owner's own address, such as a wage, is no sale that anyone waits to report. So those of one delivery share a look-up and a turn, and take one transaction each.

// An arrival is a receipt that another bank has handed in, and what has come of it.
type arrival struct {
	Receipt
	payee     *Wallet
	err       error
	needsTurn bool
}

// sharedLookUpTimeout leaves time to ask about each coin alone. A look-up is all or nothing, so under a low limit a large one might never end.
const sharedLookUpTimeout = 3 * time.Second

var errUnknownAddress = notFound(errors.New("no owner here has the receipt's address"))

// TakeDelivered is [Store.TakeFor] for receipts that name no owner. It takes them side by side, and returns the error of each.
func (s *Store) TakeDelivered(ctx context.Context, c Cluster, receipts []Receipt, payer string) []error {
	arrivals := s.findPayees(receipts)
	var sales sync.WaitGroup
	var deposits []*arrival
	for _, d := range arrivals {
		switch {
		case d.err != nil:
		case d.Coin.Owner == d.payee.Address():
			deposits = append(deposits, d)
		default:
			sales.Go(func() { d.take(ctx, c, payer) })
		}
	}
	s.takeDeposits(ctx, c, deposits, payer)
	sales.Wait()
	return vouchFor(ctx, c, arrivals)
}

// TakeFor is [Wallet.TakePosted] for a caller that will then forget the receipt.
func (s *Store) TakeFor(ctx context.Context, c Cluster, owner string, r Receipt, payer string) (err error) {
	d := &arrival{Receipt: r}
	if d.payee, err = s.Wallet(owner); err != nil {
		return err
	}
	d.take(ctx, c, payer)
	return vouchFor(ctx, c, []*arrival{d})[0]
}

func (s *Store) findPayees(receipts []Receipt) []*arrival {
	owners := make([]added, len(receipts))
	unread := s.db.View(func(tx *kv.Tx) error {
		for i, r := range receipts {
			if name := tx.Get(addressKey(r.Coin.Owner)); name != nil {
				owners[i] = added{name: string(name), device: s.account(tx, string(name)).device()}
			}
		}
		return nil
	})
	return mapAll(places(len(receipts)), func(i int) *arrival {
		if unread != nil || owners[i].name == "" {
			return &arrival{err: cmp.Or(unread, errUnknownAddress)}
		}
		return &arrival{Receipt: receipts[i], payee: s.wallet(owners[i].name, owners[i].device)}
	})
}

// take is the way for any receipt.
func (d *arrival) take(ctx context.Context, c Cluster, payer string) {
	var sold bool
	if sold, d.err = d.payee.takePosted(ctx, c, d.Receipt, payer); d.err == nil && !sold {
		d.err, d.needsTurn = d.payee.view(account.mayPay), true
	}
}

// takeDeposits leaves whatever is not a new coin that exists to [arrival.take], which says what is wrong with it.
func (s *Store) takeDeposits(ctx context.Context, c Cluster, deposits []*arrival, payer string) {
	if len(deposits) == 0 {
		return
	}
	isSound := func(d *arrival) bool { return d.Coin.Value > 0 && d.Ref.ID(s.genesis.Network) == d.Coin.Payment }
	var asked []money.Coin
	for _, d := range deposits {
		if isSound(d) {
			asked = append(asked, d.Coin)
		}
	}
	err := s.hear(c)
	if err == nil {
		err = s.lookBeforeSelling(ctx, c)
	}
	together, cancel := context.WithTimeout(ctx, sharedLookUpTimeout)
	defer cancel()
	unspent, _, _ := lookUp(together, c, asked...)
	exists := make(map[money.Coin]bool, len(unspent))
	for _, coin := range unspent {
		exists[coin] = true
	}
	forEach(len(deposits), deposits, func(d *arrival) error {
		if d.err = err; err == nil && !(exists[d.Coin] && isSound(d) && d.deposit(c, payer)) {
			d.take(ctx, c, payer)
		}
		return nil
	})
}

// deposit reports whether the coin was new.
func (d *arrival) deposit(c Cluster, payer string) (isNew bool) {
	var t Taken
	d.err = d.payee.update(func(a account) (err error) {
		if isNew = cmp.Or(d.payee.checkPayee(a, d.Receipt), a.checkUnseen(d.Receipt, d.Coin.Owner)) == nil; isNew {
			t, err = a.takeCoin(c, d.Receipt, callerKey{}, payOptions{payer: payer}, false)
		}
		return err
	})
	d.err, d.needsTurn = cmp.Or(d.err, t.stale), true
	return isNew
}

// vouchFor takes one turn for all the coins that are kept and have had none, and returns each arrival's error.
func vouchFor(ctx context.Context, c Cluster, arrivals []*arrival) []error {
	var turn func() error
	return mapAll(arrivals, func(d *arrival) error {
		if d.err != nil || !d.needsTurn {
			return d.err
		} else if turn == nil {
			turn = sync.OnceValue(func() error { return d.payee.takeTurnSoon(ctx, c) })
		}
		return turn()
	})
}
