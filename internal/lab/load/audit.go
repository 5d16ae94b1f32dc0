package load

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/load/figures"
	"kestrel.example/kestrel/money"
)

// auditPatience is several times what the largest cluster should need.
const auditPatience = 5 * time.Minute

// auditOpening notes the totals before the load, if the ledger will know how they change.
func (g *Generator) auditOpening(ctx context.Context) (err error) {
	if g.target.Audit == nil || !g.target.Private && (g.target.Issuer == nil || !g.has("payday")) {
		return nil
	}
	fmt.Fprintln(g.Progress, "auditing before the load")
	if g.opening, err = g.insistOnAudit(ctx); err != nil {
		return fmt.Errorf("auditing before the load: %w", err)
	}
	return nil
}

// auditUnderLoad starts audits while the load lasts, and sees the last one to its end.
func (g *Generator) auditUnderLoad(ctx context.Context) {
	if g.target.Audit == nil || g.AuditEvery == 0 {
		return
	}
	for g.now()+g.AuditEvery < g.length() && sleep.For(ctx, g.AuditEvery) {
		_, _ = g.audit(ctx, false) // a failure is in the record
	}
}

func (g *Generator) auditClosing(ctx context.Context) error {
	if g.target.Audit == nil {
		return nil
	}
	fmt.Fprintln(g.Progress, "auditing after the load")
	closing, err := g.audit(ctx, true)
	if err != nil {
		return fmt.Errorf("auditing after the load: %w", err)
	}
	if g.opening != nil {
		g.compareBooks(closing)
	}
	return nil
}

func (g *Generator) audit(ctx context.Context, final bool) (*api.Audit, error) {
	began := g.now()
	audit, err := g.insistOnAudit(ctx)
	entry := figures.Audit{
		Second: figures.Round(began.Seconds()), TookMS: float64((g.now() - began).Milliseconds()),
		Coins: audit.GetCoins(), Final: final,
	}
	if err != nil {
		entry.Failure = err.Error()
	} else if entry.Balanced = balanced(audit); !entry.Balanced {
		g.wrong("an audit does not balance: %v", audit)
	}
	g.note(func(r *figures.Record) { r.Audits = append(r.Audits, entry) })
	return audit, err
}

func (g *Generator) insistOnAudit(ctx context.Context) (*api.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, auditPatience)
	defer cancel()
	for {
		audit, err := g.target.Audit(ctx)
		if err == nil || !sleep.For(ctx, retryPause) {
			return audit, err
		}
	}
}

// balanced does the sum again, and takes the cluster's word only for the worse.
func balanced(a *api.Audit) bool {
	return a.Balanced && difference(a.Minted, a.Redeemed) == a.UnspentValue
}

// difference subtracts decimal numbers.
func difference(a, b string) string {
	x, xOK := new(big.Int).SetString(a, 10)
	y, yOK := new(big.Int).SetString(b, 10)
	if !xOK || !yOK {
		return "unreadable"
	}
	return x.Sub(x, y).String()
}

func (g *Generator) compareBooks(closing *api.Audit) {
	var sum books
	for _, l := range g.lanes {
		sum.minted += l.books.minted
		sum.redeemed += l.books.redeemed
		sum.coins += l.books.coins
		sum.coinsInDoubt = sum.coinsInDoubt || l.books.coinsInDoubt
		sum.supplyInDoubt = sum.supplyInDoubt || l.books.supplyInDoubt
	}
	minted, redeemed := difference(closing.Minted, g.opening.Minted), difference(closing.Redeemed, g.opening.Redeemed)
	if !sum.supplyInDoubt && (minted != fmt.Sprint(sum.minted) || redeemed != fmt.Sprint(sum.redeemed)) {
		g.wrong("the audits show %s minted and %s redeemed, and the ledger %d and %d", minted, redeemed, sum.minted, sum.redeemed)
	}
	if coins := closing.Coins - g.opening.Coins; g.target.Private && !sum.coinsInDoubt && coins != sum.coins {
		g.wrong("the audits show %+d coins, and the ledger %+d", coins, sum.coins)
	}
}

// checkCoins looks up some of the coins that each lane last spent and last received.
// No later payment has vouched for those.
func (g *Generator) checkCoins(ctx context.Context) error {
	var coins []money.Coin
	var want []bool
	for _, l := range g.lanes {
		for _, coin := range l.spent[:min(l.settled, sampledCoins)] {
			coins, want = append(coins, coin), append(want, false)
		}
		for _, p := range l.ledger.idle[max(len(l.ledger.idle)-sampledCoins, 0):] {
			coins, want = append(coins, p.coins[p.count-1].coin(&p.holder)), append(want, true)
		}
	}
	unspent, err := lookUp(ctx, g.providers[0], coins)
	if err != nil {
		return fmt.Errorf("looking up coins after the load: %w", err)
	}
	for i, coin := range coins {
		if unspent[i] != want[i] {
			g.wrong("coin %d of payment %s reads as unspent=%t, against a confirmation", coin.Index, coin.Payment, unspent[i])
		}
	}
	return nil
}
