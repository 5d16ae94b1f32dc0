package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

func (a account) giveUpList(key string, use keyUse) {
	use.GivenUp, use.Terms.Reference = true, givenUpReference
	save(a.tx, a.key(keyTable, []byte(key)), use)
}

// giveUpByKey ends a list whose lines its payer has lost, which would otherwise hold up every list to the same payees for good.
func (w *Wallet) giveUpByKey(ctx context.Context, c Cluster, options []PayOption) error {
	key, err := keyFor(terms{}, options)
	if err != nil || key.Name == "" {
		return cmp.Or(err, invalid(errors.New("a list needs a key")))
	}
	if err := w.checkNetwork(c); err != nil {
		return maybePaid(err)
	}
	if err := w.lookIf(ctx, c, func(account) bool { return true }); err != nil {
		return err
	}
	call := w.joinListQueue(key.Name)
	defer call.leave(false)
	if err := call.queue.turn.Acquire(ctx, 1); err != nil {
		return maybePaid(err)
	}
	call.hasTurn = true
	var pending bool
	err = w.update(func(a account) error {
		if err := a.mayPay(); err != nil {
			return maybePaid(err)
		}
		use, used := a.keyRow(key.Name)
		if !used && a.history(c.Info()).mayLackSince(use.Began) {
			return errLostHistory
		} else if use.AliasOf != "" {
			return errBegunUnder(use.AliasOf)
		} else if use.Terms.List == "" {
			return notFound(fmt.Errorf("no list has been begun under the key %q", key.Name))
		}
		a.giveUpList(key.Name, use)
		if pending = slices.ContainsFunc(a.paymentsOfList(key.Name), saved.pending); !pending {
			a.finishList(key.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := w.takeTurnSoon(ctx, c); err != nil { // or another copy could pay the rest
		return maybePaid(err)
	} else if pending {
		return fmt.Errorf("the list begins no more payments, but holds up others until its last has an outcome, so resume the wallet's payments and give it up again (%w)", ErrPending)
	}
	return nil
}
