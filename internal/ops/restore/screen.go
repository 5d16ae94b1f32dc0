package restore

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The verdicts of screening. The first two need no redo, and the rest refuse a claim.
const (
	InTheCut       Verdict = "it is in the cut"
	BeforeTheBase  Verdict = "it expired before the base, which has its outcome"
	TooLate        Verdict = "it expires later than the cluster could have admitted"
	Rejected       Verdict = "its home's log rejects it"
	NeverAdmitted  Verdict = "its home's log passed its expiry without admitting it"
	RivalOfProven  Verdict = "it shares an input with a proven payment"
	RivalOfAClaim  Verdict = "it shares an input with another claim, and neither is proven or chosen"
	UnchosenOrder  Verdict = "it is a mint or a redeem that nothing proves: choose it if the issuer's books have it"
	InvalidPayment Verdict = "it is invalid"
)

// A claim is a valid payment that some providers say they saw confirmed.
type claim struct {
	payment
	id     money.ID
	proven bool
	logged *payment // the same payment, if the logs have all of it
}

func (c *claim) result() Verdict {
	if c.logged != nil {
		return c.logged.verdict
	}
	return c.verdict
}

// screen gives a verdict to each claim that is not to be redone, and returns all the payments that are: the proven ones first.
func (e *evidence) screen(j joined, latestExpiry int64, chosen []money.ID) (redo []*payment) {
	byTag, byOutput := map[protocol.Tag]*claim{}, map[protocol.Hash]*claim{}
	spentBy := map[protocol.Hash]bool{} // has the claims' inputs, and says whether a proven payment spends each
	for _, c := range e.claims {
		if c.verdict = e.settled(c, j); c.verdict != "" {
			continue
		}
		byTag[c.Tag] = c
		for _, h := range c.Outputs {
			byOutput[h] = c
		}
		for _, h := range c.Inputs {
			spentBy[h] = false
		}
	}

	// A coin's hash names the payment that made it. So a claim is proven if a proven payment has made or spent one of its outputs.
	var found []*claim
	prove := func(c *claim) {
		if c != nil && !c.proven {
			c.proven, found = true, append(found, c)
		}
	}
	follow := func(inputs, outputs []protocol.Hash) {
		for _, h := range inputs {
			if _, claimed := spentBy[h]; claimed {
				spentBy[h] = true
			}
			prove(byOutput[h])
		}
		for _, h := range outputs {
			prove(byOutput[h])
		}
	}
	for _, p := range j.proven {
		if c := byTag[p.Tag]; c != nil && p.verdict == "" {
			c.proven, c.logged = true, p
		} else {
			prove(c)
		}
		if follow(p.Inputs, p.Outputs); p.verdict == "" {
			redo = append(redo, p)
		}
	}
	for _, share := range j.kept {
		follow(share.Inputs, share.Outputs)
	}
	for i := 0; i < len(found); i++ {
		if follow(found[i].Inputs, nil); found[i].logged == nil {
			redo = append(redo, &found[i].payment)
		}
	}

	var gaps []*claim
	for _, c := range e.claims {
		if c.verdict == "" && !c.proven {
			if c.verdict = e.refusal(c, spentBy, latestExpiry, slices.Contains(chosen, c.id)); c.verdict == "" {
				gaps = append(gaps, c)
			}
		}
	}
	return append(redo, withoutRivals(gaps, chosen)...)
}

// settled returns the verdict on a claim whose outcome a log has, unless that is a confirmation outside the cut.
func (e *evidence) settled(c *claim, j joined) Verdict {
	var atBase protocol.Answer
	if log := e.logs[e.homes.Of(&c.Ref)]; log != nil {
		atBase = log.atBase[c.Tag]
	}
	switch {
	case j.inCut[c.Tag] || atBase == protocol.Confirmed:
		return InTheCut
	case j.rejected[c.Tag] || atBase == protocol.InputAbsent:
		return Rejected
	case atBase == protocol.Pruned:
		return BeforeTheBase
	}
	return ""
}

// refusal returns why a claim that nothing proves fills no gap, if so. "Expired" is never logged, so log time has to show it.
func (e *evidence) refusal(c *claim, spentByProven map[protocol.Hash]bool, latestExpiry int64, chosen bool) Verdict {
	switch log := e.logs[e.homes.Of(&c.Ref)]; {
	case c.Expiry > latestExpiry:
		return TooLate
	case slices.ContainsFunc(c.Inputs, func(h protocol.Hash) bool { return spentByProven[h] }):
		return RivalOfProven
	case log != nil && !log.admitted[c.Tag] && log.time > c.Expiry:
		return NeverAdmitted
	case c.Order != nil && !chosen:
		return UnchosenOrder
	}
	return ""
}

// withoutRivals leaves out each claim that shares an input with another, unless it alone of them is chosen.
func withoutRivals(claims []*claim, chosen []money.ID) (redo []*payment) {
	spenders := map[protocol.Hash][]*claim{}
	for _, c := range claims {
		for _, h := range c.Inputs {
			spenders[h] = append(spenders[h], c)
		}
	}
	for _, c := range claims {
		beats := func(rival *claim) bool {
			return rival == c || slices.Contains(chosen, c.id) && !slices.Contains(chosen, rival.id)
		}
		if slices.ContainsFunc(c.Inputs, func(h protocol.Hash) bool {
			return slices.ContainsFunc(spenders[h], func(r *claim) bool { return !beats(r) })
		}) {
			c.verdict = RivalOfAClaim
		} else {
			redo = append(redo, &c.payment)
		}
	}
	return redo
}
