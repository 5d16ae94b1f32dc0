package main

import "slices"

// A Restore is the end of one cluster, and the start of the next. What the old one said from Forgets until it had
// Ended may be taken back, and those two are the same if nothing may be lost. By Resumed the wallets had rechecked.
type Restore struct {
	With                    string
	Forgets, Ended, Resumed Moment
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
		if a.Reason == lostInRestore && !l.metRestore(l.Payments[a.Payment], a.At) {
			v.violate("payment %d was called lost at %v, but met no restore", a.Payment, a.At)
		}
	}
	for _, x := range l.Restores {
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
