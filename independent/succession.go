package main

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
)

// This file follows "Changing the holders" in docs/issuer.md, and "Orders" in docs/format3.md.

func newHolders() *owner {
	keys := make([]ed25519.PrivateKey, 3)
	for i := range keys {
		_, keys[i], _ = ed25519.GenerateKey(nil)
	}
	o := newOwner(2, keys...)
	o.successor = true
	return o
}

// refused sends orders that must never be confirmed, and returns a function that waits until they have expired.
func (i *issuer) refused(class string, drafts ...draft) (wait func()) {
	var all sync.WaitGroup
	for _, d := range drafts {
		d.expiry = i.clusterTime() + shortLifetime/2
		p := i.prepare(class, now(), d)
		all.Go(func() {
			if i.settle(p) == settled && d.kind == kindMint { // that is on record, and the plan can go on
				i.authority = p.outputs[0]
			}
			if class != invalid {
				i.keep(p)
			}
		})
	}
	i.running.Go(all.Wait)
	return all.Wait
}

// handOver drafts a succession that the present holders sign, with the given others.
func (i *issuer) handOver(to *owner, signers []ed25519.PrivateKey) draft {
	d := i.order(kindSuccession, 0, nil, nil)
	d.secret, d.outputs[0].owner, d.others = randomSalt(), to, signers
	return d
}

// signedBy has others sign in the place of the holders of an order's authority coin.
func (d draft) signedBy(others *owner) draft {
	d.inputs = slices.Clone(d.inputs)
	d.inputs[0].owner = d.inputs[0].owner.by(0, others)
	return d
}

// succeed changes the issuer under faults. Before, meanwhile and afterwards, it tries what the issuers may not do.
func (s changer) succeed(powerCut bool) func() error {
	return func() error {
		i := s.load.issuer
		i.ordering.Lock()
		defer i.ordering.Unlock()
		expect := func(o *owner) error {
			_, err := s.operator.operate("issuer", "expect", o.address)
			return err
		}
		s.last = "a change of the issuer"
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(s.midJob(s.hold/6, 2*s.hold, s.ranked()[:2], powerCut))

		former, next, thief := i.keys, newHolders(), newHolders()
		aMint := func() draft { return i.order(kindMint, 1000, nil, i.share(i.rng, 1000, 1)) }
		i.refused(forbidden, i.handOver(thief, thief.signers))
		if err := expect(next); err != nil {
			return err
		}
		withSpentCoin := []draft{aMint(), aMint()}
		i.refused(invalid, i.handOver(next, nil), i.handOver(next, next.signers[:1]), i.handOver(next, next.signers).signedBy(next))
		i.refused(forbidden, aMint(), i.handOver(thief, thief.signers))()

		d := i.handOver(next, next.signers)
		p := i.prepare(untimed, now(), d)
		if reason := i.settle(p); reason != settled {
			return errors.New("the succession was answered " + reason)
		}
		i.keep(p)
		i.keys, i.authority, i.lineage = next, p.outputs[0], d.lineageAfter(p.signed)

		shortLineage, asOwnCoin := aMint(), aMint()
		shortLineage.lineage = d.lineage
		asOwnCoin.lineage, asOwnCoin.inputs[0].owner, asOwnCoin.inputs[0].ref.Payment, asOwnCoin.outputs[0].owner = d.lineage, former, neverMade, former
		i.refused(invalid, aMint().signedBy(former), shortLineage)
		i.refused(forbidden, withSpentCoin[0])
		if err := expect(former); err != nil { // the operator now helps the former issuer
			return err
		}
		i.refused(forbidden, withSpentCoin[1], asOwnCoin)()
		return expect(next)
	}
}

// issuerChangesByConsent wants no order to be confirmed that lacks the operator's consent, or is a former issuer's.
// Rule 4 judges those that lack signatures. An old order must also keep its answer, whoever the issuer is now.
func (l *ledger) issuerChangesByConsent(v *verdict) {
	var successions, later, refused int
	for n, p := range l.Payments {
		switch confirmed := l.fates[n].reason == settled; {
		case p.Class == forbidden && confirmed:
			v.violate("order %d, of kind %d, was sent at %v and confirmed", n, p.Kind, p.Sent)
		case p.Class == forbidden:
			refused++
		case confirmed && p.Kind == kindSuccession:
			successions++
		case confirmed && p.Kind != kindTransfer && successions > 0:
			later++
		}
	}
	for _, a := range l.Answers {
		if f := l.fates[a.Payment]; a.Reason == "TOO_EARLY" && l.FinalFrom != 0 && a.Asked > max(f.at, l.FinalFrom) {
			v.violate("order %d was %s at %v, but a copy was too early at %v", a.Payment, f.reason, f.at, a.At)
		}
	}
	v.need(successions, "successions confirmed")
	v.need(later, "orders of a successor confirmed")
	v.need(refused, "orders refused that lacked consent, or were a former issuer's")
}
