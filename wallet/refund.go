package wallet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A refund is paid with whatever coins the wallet has, so the cluster would confirm one of a payment that a restore has lost.
// The wallet therefore asks about that payment before it makes a new refund. A repeat asks nothing.

// A refundable is the [debt] for paying back a payment to one of the wallet's requests.
type refundable interface {
	debt
	// paidIn returns that payment, or zero, and its request.
	paidIn(account) (money.ID, Request)
}

// A checkedRefund is a [refundable] with what the cluster has said of its payment.
type checkedRefund struct {
	refundable
	asked   money.ID
	refusal error
}

func (d checkedRefund) checkUnpaid(a account, c Cluster) error {
	if err := d.refundable.checkUnpaid(a, c); err != nil {
		return err
	}
	if id, _ := d.paidIn(a); id != d.asked {
		return passing(errors.New("another call has just changed the sale or its refund: try again"))
	}
	return d.refusal
}

// checkRefund asks about the payment that a call would pay back, unless the call is a repeat or will be refused anyway.
func (w *Wallet) checkRefund(ctx context.Context, c Cluster, d refundable, t terms, options []PayOption) debt {
	checked := checkedRefund{refundable: d}
	var ref money.Ref
	key, _ := keyFor(t, options)                              // the caller reports a bad one
	checked.refusal = w.store.db.View(func(tx *kv.Tx) error { // the search can be long, so it must hold up no change
		a := w.store.account(tx, w.name)
		if earlier, _, found := d.latest(a); found && earlier.mayHavePaid() || !key.isNew(a) || d.checkUnpaid(a, c) != nil {
			return nil
		}
		id, request := d.paidIn(a)
		checked.asked, ref = id, a.receivedRef(id, request.Made)
		return nil
	})
	if checked.refusal == nil && ref.Expiry != 0 {
		checked.refusal = w.checkNotLost(ctx, c, checked.asked, ref)
	}
	return checked
}

// checkNotLost fails if a restore has lost a payment that the wallet has received, or if the cluster cannot say.
// Outcomes are not pruned after a restore until every wallet has rechecked, so one that is too old to say stands.
func (w *Wallet) checkNotLost(ctx context.Context, c Cluster, id money.ID, ref money.Ref) error {
	asking, cancel := briefly(ctx, lookPatience)
	defer cancel()
	reasons, err := clearOutcomes(asking, c, []money.Ref{ref})
	if err != nil || reasons[0] != api.Reason_REASON_LOST_IN_RESTORE {
		return err
	}
	if ref.Digest == (money.Digest{}) { // the answer is about its expiry alone, so the coins must decide. If it is lost, the debt goes.
		_, err := w.recheckAll(ctx, c, time.Unix(ref.Expiry, 0), new(lostSpans))
		return err
	}
	return fmt.Errorf("there is nothing to refund, since payment %s was lost in a restore of the cluster: run `kestrel wallet recheck`", id)
}

// receivedRef returns the ref of a payment whose receipt the account has taken. It lacks the digest if an earlier release
// took that, and the expiry if a salvage has lost it. The search begins at an expiry that is likely to be a little earlier.
func (a account) receivedRef(id money.ID, likelyAfter int64) money.Ref {
	table := a.key(coinTable)
	for _, from := range []int64{max(likelyAfter, 1), 1} {
		for key, row := range a.tx.Ascend(table, bigEndian(uint64(from))) {
			if key = key[len(table):]; bytes.HasPrefix(key[8:], id[:]) {
				var e entry
				decodeRow(row, &e)
				return money.Ref{Expiry: int64(binary.BigEndian.Uint64(key)), Digest: e.Digest}
			}
		}
	}
	return money.Ref{}
}
