package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// Cancel tries to take back a pending transfer or redeem, by paying its coins to the wallet itself.
// At most one of the two can settle. It returns the first as it then stands: rejected if
// it was cancelled, and confirmed if it settled first. If it is too old to say, it may have settled.
//
// It is safe to repeat. With [ErrUnsigned] it returns the second payment instead, for the device to sign.
// If an old copy may have made the first as a second try at a key or a debt, its rejection comes with [ErrMaybePaid].
func (w *Wallet) Cancel(ctx context.Context, c Cluster, id money.ID) (first Payment, err error) {
	var target saved
	defer func() {
		if target.Key.Name != "" || target.For != nil {
			err = w.doubtRejection(first, err)
		}
	}()
	var resumed bool
	back, err := w.send(ctx, c, func(a account) (saved, error) {
		var found bool
		if target, found = a.paymentWithID(id); found && !target.pending() {
			return target, nil
		} else if target.Reserved == 0 || target.Cancels != nil {
			return saved{}, fmt.Errorf("this wallet has no pending transfer or redeem %s", id)
		}
		for _, rival := range a.rivals(target) {
			if resumed = rival.cancels(target) && !hasLapsed(rival.Reason); resumed {
				return rival, nil
			}
		}
		s := newSaved(w.toSelf(c.Info(), valued(target.decode().Inputs)))
		a.addRival(&s, target)
		return s, a.mayPay()
	})
	switch lapsed := hasLapsed(back.Result.Reason); {
	case errors.Is(err, ErrUnsigned):
		return back, err
	case err != nil:
		return Payment{}, onlyPending(err)
	case !target.pending():
		return back, nil
	case lapsed && target.Order != nil && resumed: // an order outlives its cancellation, and resuming it now would settle it
		return w.Cancel(ctx, c, id)
	case lapsed && target.Order != nil:
		return Payment{}, fmt.Errorf("the cancellation was %s, so %w: cancel it again", back.Result, ErrPending)
	}
	p, err := w.resume(ctx, c, target.Ref)
	return p, onlyPending(err)
}

func (s saved) cancels(target saved) bool { return s.Cancels != nil && *s.Cancels == target.Ref }

// isCancelled reports whether a payment's owner has ever begun to cancel it.
func (a account) isCancelled(s saved) bool {
	return slices.ContainsFunc(a.rivals(s), func(r saved) bool { return r.cancels(s) })
}

// hasLapsed is true of a rejection that says nothing of the payment's coins.
func hasLapsed(r api.Reason) bool {
	return r == api.Reason_REASON_EXPIRED || r == api.Reason_REASON_LOST_IN_RESTORE
}

// resumeOrCancel is [Wallet.resume] for [Wallet.Resume], and goes on cancelling an order that its owner has begun to cancel.
func (w *Wallet) resumeOrCancel(ctx context.Context, c Cluster, ref money.Ref) (Payment, error) {
	cancelled, err := read(w, func(a account) bool {
		s, _ := a.payment(ref)
		return s.Order != nil && a.mayPay() == nil && a.isCancelled(s)
	})
	if err != nil {
		return Payment{}, err
	} else if cancelled {
		return w.Cancel(ctx, c, ref.ID(w.store.genesis.Network))
	}
	return w.resume(ctx, c, ref)
}

// handOn keeps the coins of a payment that has ended unconfirmed in the balance, as reserved, while its cancellation is pending.
func (a account) handOn(ended saved) {
	rivals := a.rivals(ended)
	if slices.ContainsFunc(rivals, func(r saved) bool { return r.confirmed() || r.pending() && r.Reserved > 0 }) {
		return
	}
	if i := slices.IndexFunc(rivals, saved.pending); i >= 0 {
		heir := rivals[i]
		heir.Reserved, heir.Change = ended.Reserved, ended.Reserved
		a.setPayment(heir)
		a.adjust(func(b *Balance) { b.Reserved, b.Change = b.Reserved+heir.Reserved, b.Change+heir.Change })
	}
}

// rivals returns those of a payment's rivals that the account has.
func (a account) rivals(s saved) (rivals []saved) {
	for _, ref := range s.Rivals {
		if rival, found := a.payment(ref); found {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

// linkCancellations makes rivals of a pending payment and its pending cancellations, which version 4 did not.
// Otherwise whichever lost could find its coins spent before the winner was recorded, and take the file for an old copy.
func (a account) linkCancellations() {
	for _, ref := range a.pending(nil) {
		s, _ := a.payment(ref)
		if s.Cancels == nil || len(s.Rivals) > 0 {
			continue
		}
		if target, found := a.payment(*s.Cancels); found && target.pending() {
			a.addRival(&s, target)
			a.setPayment(s)
		}
	}
}

// addRival makes a cancellation the rival of its target, and of that one's rivals. The caller saves the cancellation.
func (a account) addRival(s *saved, target saved) {
	s.Cancels, s.Rivals = &target.Ref, append(target.Rivals, target.Ref)
	for _, rival := range a.rivals(*s) {
		rival.Rivals = append(rival.Rivals, s.Ref)
		a.setPayment(rival)
	}
}

// unclaimed returns those of a rejected payment's inputs that no rival has spent or may yet spend.
// So of several rivals, only the last to be rejected gives a coin back.
func (a account) unclaimed(s saved, inputs []money.Coin) []money.Coin {
	claimed := make(map[money.Coin]bool)
	for _, rival := range a.rivals(s) {
		for _, coin := range rival.decode().Inputs {
			claimed[coin] = claimed[coin] || rival.mayHavePaid()
		}
	}
	return slices.Collect(without(claimed, slices.Values(inputs)))
}

// rejectRivals records that a confirmed payment has spent coins which its rivals needed.
func (a account) rejectRivals(winner saved) {
	if winner.Cancels != nil && len(winner.Rivals) == 0 { // version 4 saved it, so its transfer may have given the coins back
		winner.Rivals = []money.Ref{*winner.Cancels}
		a.take(spendableTable, winner.decode().Inputs...)
		a.take(missingTable, winner.decode().Inputs...)
	}
	for _, rival := range a.rivals(winner) {
		if rival.confirmed() || !rival.mayHavePaid() {
			continue
		}
		wasPending := rival.pending()
		rival.Reason, rival.Order, rival.Rivals = api.Reason_REASON_INPUT_ABSENT, nil, append(rival.Rivals, winner.Ref)
		a.setPayment(rival)
		if wasPending {
			a.put(spendableTable, a.unclaimed(rival, valued(rival.decode().Inputs))...)
		}
	}
}
