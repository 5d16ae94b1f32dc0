package check

import (
	"cmp"
	"slices"
	"sort"
)

type audit struct {
	Totals
	balanced     bool
	began, ended Mark
}

// A tally is a total that grows through a history.
type tally []step

type step struct {
	at    Mark
	total uint64
}

// tallyOf adds up the confirmed payments of a kind, counting each from the mark that when gives it.
func (c *Checker) tallyOf(kind Kind, opening uint64, when func(*payment) Mark) tally {
	t := tally{{0, opening}}
	for id, amount := range c.amounts {
		if p := &c.payments[id]; p.kind == kind && p.outcome == Confirmed {
			t = append(t, step{when(p), amount})
		}
	}
	slices.SortFunc(t, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(t); i++ {
		t[i].total += t[i-1].total
	}
	return t
}

func (t tally) upTo(m Mark) uint64 {
	return t[sort.Search(len(t), func(i int) bool { return t[i].at > m })-1].total
}

func (c *Checker) checkAudits() {
	c.report.Audits = len(c.audits)
	c.checkTotal("minted", Mint, func(t Totals) uint64 { return t.Minted })
	c.checkTotal("redeemed", Redeem, func(t Totals) uint64 { return t.Redeemed })

	coins, closed := c.closingCoins(), false
	for _, a := range c.audits {
		if !a.balanced || a.Redeemed > a.Minted || a.Unspent != a.Minted-a.Redeemed {
			c.report.violate(Balanced, "the audit at event %d found %+v, and said balanced: %v", a.ended, a.Totals, a.balanced)
		}
		if a.began < c.lastSettled {
			continue
		}
		closed = true
		if a.Coins != coins {
			c.report.violate(AllOrNothing, "the final audit counted %d coins, but the confirmed payments leave %d", a.Coins, coins)
		}
	}
	if !closed {
		c.report.violate(Complete, "there is no audit after the last payment was settled")
	}
}

// checkTotal checks that each audit counted every mint, or redeem, that was
// confirmed before it began, and none that failed or was sent after it ended.
func (c *Checker) checkTotal(name string, kind Kind, total func(Totals) uint64) {
	opening := total(c.header.Opening)
	confirmed := c.tallyOf(kind, opening, func(p *payment) Mark { return p.settled })
	sent := c.tallyOf(kind, opening, func(p *payment) Mark { return p.sent })
	for _, a := range c.audits {
		least, most := confirmed.upTo(a.began), sent.upTo(a.ended)
		if got := total(a.Totals); got < least || got > most {
			c.report.violate(Balanced, "the audit at event %d found %d %s, not %d to %d", a.ended, got, name, least, most)
		}
	}
}

func (c *Checker) closingCoins() int64 {
	coins := c.header.Opening.Coins
	for id := range c.payments {
		if p := &c.payments[id]; p.outcome == Confirmed && p.kind != Existing {
			coins += int64(p.outputs) - int64(p.inputs)
		}
	}
	return coins
}
