package main

import "slices"

// A Restore is the end of one cluster, and the start of the next. What the old one said from Forgets until it had
// Ended may be taken back, and those two are the same if nothing may be lost. By Resumed the wallets had rechecked.
type Restore struct {
	With                    string
	Forgets, Ended, Resumed Moment
	Lost                    LostSpan // as the new cluster publishes it
	StartsBy                int64    // the latest time, in Unix seconds, at which the documents let the new cluster's clock start
}

func (r *Record) forgotten(at Moment) bool {
	return slices.ContainsFunc(r.Restores, func(x Restore) bool { return x.Forgets < at && at < x.Ended })
}

// lessForgotten returns the record without what its restores may take back, and those of the answers that were final.
// Every rule then holds across a restore, so any other loss breaks them.
func (r Record) lessForgotten() (_ *Record, takenBack []Answer) {
	if len(r.Restores) == 0 {
		return &r, nil
	}
	takenBack = without(r.Answers, func(a Answer) bool { return !r.forgotten(a.At) || !isFinal(a.Reason) })
	r.Answers = without(r.Answers, func(a Answer) bool { return r.forgotten(a.At) && !isInvalid(a.Reason) })
	r.Reads = without(r.Reads, func(x Read) bool { return r.forgotten(x.At) })
	r.Audits = without(r.Audits, func(a Audit) bool { return r.forgotten(a.At) })
	r.Proofs = without(r.Proofs, func(p Proof) bool { return r.forgotten(p.At) })
	return &r, takenBack
}

func without[T any](all []T, unwanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

// metRestore reports whether a payment could still settle when a cluster ended, or was made by its clock, and was answered by the next.
func (r *Record) metRestore(p Payment, answered Moment) bool {
	return slices.ContainsFunc(r.Restores, func(x Restore) bool {
		return max(p.Sent, p.Expiry) > x.Forgets-doubtLimit && p.Sent < x.Resumed && x.Ended < answered
	})
}

// mayHaveLost goes by a payment's expiry, since the new cluster cannot know when a payment was first sent.
func (x Restore) mayHaveLost(p Payment) bool {
	return x.Lost.has(p.SignedExpiry) && max(p.Sent, p.Expiry) > x.Forgets-doubtLimit
}

// restoresKeepTheirWord judges what the other rules cannot: the answers that a restore may take back, and its own reason.
func (l *ledger) restoresKeepTheirWord(v *verdict) {
	lost := map[int32]bool{}
	for _, a := range l.takenBack {
		switch f := l.fates[a.Payment]; {
		case a.Reason == settled && f.reason == lostInRestore:
			lost[a.Payment] = true
		case (a.Reason == settled) != (f.reason == settled):
			v.violate("payment %d was %s at %v, and %s after a restore", a.Payment, a.Reason, a.At, f.reason)
		}
	}
	for _, a := range l.Answers {
		p := l.Payments[a.Payment]
		if a.Reason == lostInRestore && !slices.ContainsFunc(l.Restores, func(x Restore) bool { return x.Ended < a.At && x.mayHaveLost(p) }) {
			v.violate("payment %d was called lost at %v, but no restore can have lost one that expires at %d", a.Payment, a.At, p.SignedExpiry)
		}
		if a.Reason == expired && slices.ContainsFunc(l.Restores, func(x Restore) bool { return x.Ended < a.Asked && x.Lost.has(p.SignedExpiry) }) {
			v.violate("payment %d was called expired at %v, though a restore may have lost it", a.Payment, a.At)
		}
	}
	for _, x := range l.Restores {
		if x.Lost.Before > x.StartsBy {
			v.violate("a restore with %s doubts the expiries until %d, but the old cluster admitted none from %d on", x.With, x.Lost.Before, x.StartsBy)
		}
		if x.Forgets < x.Ended {
			l.judgeLastSeconds(x, v)
		}
		var repeated, later int
		for _, a := range l.Answers {
			if a.Reason == settled && l.fates[a.Payment].at < x.Ended && a.Asked > x.Ended && a.At < x.Resumed {
				repeated++
			}
		}
		for _, p := range l.confirmed {
			if p.Sent > x.Resumed {
				later++
			}
		}
		v.need(repeated, "confirmations given again after a restore with "+x.With)
		v.need(later, "payments confirmed after it")
	}
	v.need(len(l.Restores), "restores")
	v.note("%d confirmations of a backup's last seconds were taken back", len(lost))
}

// judgeLastSeconds holds the old cluster to the rules of safety until its end. A restore may take an answer back,
// but the answer must have been right when it was given.
func (l *ledger) judgeLastSeconds(x Restore, v *verdict) {
	old := newLedger(l.untilTheEnd(x))
	var found verdict // not v, whose evidence would then be that of other rules
	old.spentOnce(&found)
	old.validated(&found)
	old.final(&found)
	for _, a := range old.Audits {
		a.mustBalance(&found)
	}
	old = newLedger(old.lessDoubtfulAbsences())
	old.rejectedWithCause(&found)
	old.atomic(&found)
	for _, example := range found.examples {
		v.violate("before a restore with %s, %s", x.With, example)
	}
}

// untilTheEnd returns all that was said until a cluster ended. A payment that had no answer by then counts as
// confirmed at that moment if it must have taken effect: the restore kept it, or one of its outputs was found or spent.
func (l *ledger) untilTheEnd(x Restore) *Record {
	r := *l.whole
	r.FinalFrom = 0
	r.Restores = without(r.Restores, func(other Restore) bool { return other.Ended >= x.Ended })
	r.Answers = without(r.Answers, func(a Answer) bool { return a.At >= x.Ended })
	r.Reads = without(r.Reads, func(read Read) bool { return read.At >= x.Ended })
	r.Audits = without(r.Audits, func(a Audit) bool { return a.At >= x.Ended })
	heard := newLedger(&r)
	known := map[int32]bool{}
	var tookEffect func(n int32)
	tookEffect = func(n int32) {
		if n < 0 || known[n] {
			return
		}
		known[n] = true
		if heard.fates[n].at == never {
			r.Answers = append(r.Answers, Answer{Payment: n, Reason: settled, Asked: x.Ended, At: x.Ended})
		}
		for _, in := range r.Payments[n].Inputs {
			tookEffect(in.Payment)
		}
	}
	for n := range heard.confirmed {
		tookEffect(n)
	}
	for n, p := range l.confirmed {
		if p.Sent < x.Ended && x.Lost.has(p.SignedExpiry) { // so the new cluster cannot have settled it
			tookEffect(n)
		}
	}
	for _, read := range heard.Reads {
		if read.Unspent {
			tookEffect(read.Coin.Payment)
		}
	}
	return &r
}

// lessDoubtfulAbsences returns the record without the look-ups and rejections that an unanswered payment may explain.
func (l *ledger) lessDoubtfulAbsences() *Record {
	inDoubtFrom := map[CoinRef]Moment{}
	for n, p := range l.Payments {
		if l.fates[n].at != never || p.Class == invalid {
			continue
		}
		for _, in := range p.Inputs {
			if from, found := inDoubtFrom[in]; !found || p.Sent < from {
				inDoubtFrom[in] = p.Sent
			}
		}
	}
	inDoubt := func(at Moment, coins ...CoinRef) bool {
		return slices.ContainsFunc(coins, func(c CoinRef) bool {
			from, found := inDoubtFrom[c]
			return found && from <= at
		})
	}
	r := *l.Record
	r.Reads = without(r.Reads, func(read Read) bool { return !read.Unspent && inDoubt(read.At, read.Coin) })
	r.Answers = without(r.Answers, func(a Answer) bool { return a.Reason == inputAbsent && inDoubt(a.At, r.Payments[a.Payment].Inputs...) })
	return &r
}
