package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
)

const (
	// callerClockError is how far a caller's clock may be from the cluster's.
	callerClockError = 30 * time.Second
	// clusterClockError is that between the cluster's own clocks, and in our measure of them.
	clusterClockError = 5 * time.Second
)

// A history answers "may the account have forgotten this?". That a row is absent shows
// that nothing was paid or taken only if the answer is no, so every such path asks here.
type history struct {
	stale bool
	// lostUntil is the last time at which the account was stale, in Unix seconds, or 0 if it never was.
	lostUntil int64
	info      client.Info
}

// history must be called within a change, since it may record the cluster's time.
func (a account) history(info client.Info) history {
	a.date(info)
	return a.savedHistory(info)
}

func (a account) savedHistory(info client.Info) history {
	o, _ := a.owner()
	return history{a.mayPay() != nil, o.StaleAt, info}
}

// mayLackAnything is the question for what has no date.
func (a account) mayLackAnything() bool {
	o, _ := a.owner()
	return o.StaleAt != 0 || a.mayPay() != nil
}

// checkRejection is the question for a rejected payment of a key or a debt. An old copy may
// have made it before it knew itself for one, as a second try at what the lost history has paid.
func (a account) checkRejection(p Payment) error {
	if o, _ := a.owner(); p.Result.Answer() == api.Answer_ANSWER_REJECTED && (a.mayPay() != nil || p.Saved.Unix() <= o.StaleAt) {
		return fmt.Errorf("payment %s was %s, but %w", p.ID(), p.Result, errLostHistory)
	}
	return nil
}

// doubtRejection adds the error of [account.checkRejection], if any, to that of a call.
func (w *Wallet) doubtRejection(p Payment, err error) error {
	if p.Result.Answer() != api.Answer_ANSWER_REJECTED {
		return err
	}
	return errors.Join(maybePaid(w.view(func(a account) error { return a.checkRejection(p) })), err)
}

// doubtAbsence is for a call that may be a repeat, and has not found the sale, the payment or the owner that it names. since is when the first call can have been, or zero.
func (w *Wallet) doubtAbsence(ctx context.Context, c Cluster, absence error, since time.Time) error {
	unasked := w.store.look(ctx, c)
	doubted, unread := read(w, func(a account) bool { return a.savedHistory(c.Info()).mayLackSince(since.Unix()) })
	if doubted {
		return fmt.Errorf("%v, but %w", absence, errLostHistory)
	} else if unasked != nil || unread != nil {
		return maybePaid(errors.Join(absence, unasked))
	}
	return absence
}

func (h history) mayLack(unix int64, margin time.Duration) bool {
	return h.stale || h.lostUntil != 0 && unix <= time.Unix(h.lostUntil, 0).Add(margin).Unix()
}

// mayLackSince is the question for what followed a time that the wallet's own caller gave: that of a key, a list or a sale.
func (h history) mayLackSince(unix int64) bool { return h.mayLack(unix, callerClockError) }

// mayLackDated is the question for what can be dated up to an admission window ahead: another's
// request, or the expiry of a payment, about which a receipt or a token cannot lie.
func (h history) mayLackDated(unix int64) bool {
	return h.mayLack(unix, h.info.AdmissionWindow+clusterClockError)
}

// checkKeyIsNew is for a key that has no row.
func (a account) checkKeyIsNew(info client.Info, key callerKey, made time.Time) error {
	switch h := a.history(info); {
	case key.Name == "":
	case a.mayLackAnything() && a.tx.Get(a.key(refusedTable, []byte(key.Name))) != nil:
		return mark(fmt.Errorf("the key %q was in use by the time the wallet lost some of its history, so %w: ask the payee, and use a new key if nothing came", key.Name, ErrMaybePaid), errLostHistory)
	case made.After(clusterTime(h.info).Add(callerClockError)):
		return passing(errors.New("the key is dated in the future: set the caller's clock"))
	case h.mayLackSince(made.Unix()):
		return mark(fmt.Errorf("the key %q is not dated after the wallet lost some of its history, so %w: if the key is newer, say when it was made; if not, ask the payee, and use a new key if nothing came", key.Name, ErrMaybePaid), errLostHistory)
	}
	return nil
}

// noteStaleAt moves StaleAt on, if the wallet is stale.
func (a account) noteStaleAt(now time.Time) {
	o, _ := a.owner()
	if a.mayPay() != nil && o.StaleAt < now.Unix() {
		o.StaleAt = now.Unix()
		a.setOwner(o)
	}
}

// date moves StaleAt on to the cluster's time, if the wallet is stale, or was accepted before it had heard that time.
func (a account) date(info client.Info) {
	o, _ := a.owner()
	if o.Undated && a.name != DefaultOwner { // or every owner that is added would begin so; see [account.open]
		a.other(DefaultOwner).date(info)
	}
	if now := clusterTime(info); o.Undated { // this host's clock may have been fast, but nothing that is lost lies in the future
		if o.StaleAt > now.Add(clockTolerance).Unix() {
			o.StaleAt = 0
		}
		a.doubtSalesAfter(now)
	}
	if stale := a.mayPay() != nil; stale || o.Undated {
		o.StaleAt, o.Dated, o.Undated = max(o.StaleAt, clusterTime(info).Unix()), stale, false
		a.setOwner(o)
	}
}

// dateIfDoubted returns its error. A refusal saves nothing, and would leave a wallet that has yet to hear the cluster's time to refuse for ever.
func (w *Wallet) dateIfDoubted(c Cluster, err error) error {
	if errors.Is(err, errLostHistory) {
		w.update(func(a account) error { a.date(c.Info()); return nil })
	}
	return err
}

// noteDoubted is [Wallet.dateIfDoubted] for a call that may have a key. If that key is too old whenever it was made, the wallet remembers so,
// since a caller may wrongly date each repeat with the present time.
func (w *Wallet) noteDoubted(c Cluster, key callerKey, err error) error {
	if err = w.dateIfDoubted(c, err); key.Name == "" || !errors.Is(err, errLostHistory) && !errors.Is(err, ErrStale) {
		return err
	}
	w.update(func(a account) error {
		row := a.key(refusedTable, []byte(key.Name))
		if key.isNew(a) && a.tx.Get(row) == nil && a.savedHistory(c.Info()).mayLackSince(clusterTime(c.Info()).Unix()) {
			save(a.tx, row, true)
		}
		return nil
	})
	return err
}

// doubtSalesAfter keeps the sales that a fast clock has dated from passing for ones whose refunds cannot have been lost.
func (a account) doubtSalesAfter(now time.Time) {
	for _, r := range decodeAll[Request](a.tx.Ascend(a.key(requestTable), nil)) {
		if r.Paid() && !r.Doubtful && r.Made > now.Unix() {
			r.Doubtful = true
			a.setRequest(r)
		}
	}
}
