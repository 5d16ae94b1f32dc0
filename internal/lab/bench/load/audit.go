package load

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/clients"
)

// auditTimeout is several times what the largest cluster should need.
const auditTimeout = 5 * time.Minute

// auditOpening notes the totals before the load, if the books will know how they change.
func (l *Load) auditOpening(ctx context.Context) error {
	if l.target.Audit == nil || !l.target.Private && (l.target.Issuer == nil || !l.has("payday")) {
		return nil
	}
	fmt.Fprintln(l.Progress, "auditing before the load")
	audit, err := clients.Insist(ctx, auditTimeout, l.target.Audit)
	if err == nil {
		l.opening = new(check.Totals)
		*l.opening, err = clients.Totals(audit)
	}
	return explain("auditing before the load", err)
}

// auditUnderLoad starts audits while the load lasts, and sees the last one to its end.
func (l *Load) auditUnderLoad(ctx, loading context.Context) {
	for l.target.Audit != nil && l.AuditEvery > 0 && sleep.For(loading, l.AuditEvery) {
		_, _ = l.audit(ctx, false) // a failure is in the record
	}
}

func (l *Load) auditClosing(ctx context.Context) error {
	if l.target.Audit == nil {
		return nil
	}
	fmt.Fprintln(l.Progress, "auditing after the load")
	closing, err := l.audit(ctx, true)
	if err == nil && l.opening != nil {
		l.compareBooks(closing)
	}
	return explain("auditing after the load", err)
}

// audit does the sum again, and takes the cluster's word only for the worse.
func (l *Load) audit(ctx context.Context, final bool) (totals check.Totals, err error) {
	began := l.now()
	audit, err := clients.Insist(ctx, auditTimeout, l.target.Audit)
	entry := figures.Audit{Second: figures.Round(began.Seconds()), TookMS: float64((l.now() - began).Milliseconds()), Coins: audit.GetCoins(), Final: final}
	if err != nil {
		entry.Failure = err.Error()
	} else {
		var unreadable error
		totals, unreadable = clients.Totals(audit)
		entry.Balanced = audit.Balanced && unreadable == nil && totals.Redeemed <= totals.Minted && totals.Minted-totals.Redeemed == totals.Unspent
		if !entry.Balanced {
			l.wrong("an audit does not balance: %v", audit)
		}
	}
	l.note(func(r *figures.Record) { r.Audits = append(r.Audits, entry) })
	return totals, err
}

func (l *Load) compareBooks(closing check.Totals) {
	var sum books
	for _, w := range l.workers {
		sum.minted += w.books.minted
		sum.redeemed += w.books.redeemed
		sum.coins += w.books.coins
		sum.coinsInDoubt = sum.coinsInDoubt || w.books.coinsInDoubt
		sum.supplyInDoubt = sum.supplyInDoubt || w.books.supplyInDoubt
	}
	minted, redeemed := closing.Minted-l.opening.Minted, closing.Redeemed-l.opening.Redeemed
	if !sum.supplyInDoubt && (minted != sum.minted || redeemed != sum.redeemed) {
		l.wrong("the audits show %d minted and %d redeemed, and the ledger %d and %d", minted, redeemed, sum.minted, sum.redeemed)
	}
	if coins := closing.Coins - l.opening.Coins; l.target.Private && !sum.coinsInDoubt && coins != sum.coins {
		l.wrong("the audits show %+d coins, and the ledger %+d", coins, sum.coins)
	}
}

// explain says what was being done when an error, if there is one, happened.
func explain(doing string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", doing, err)
	}
	return nil
}
