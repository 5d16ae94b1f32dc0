package coordinator

import (
	"cmp"
	"errors"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// supplyNumbers is how many audit numbers the supply is kept apart for.
const supplyNumbers = 16

// An Issuer is what it takes to check an order, which is a mint, a redeem or a succession.
// It must be the same on every replica.
type Issuer struct {
	Network money.Network
	Owner   money.Owner // of genesis
	Tag     func(money.ID) protocol.Tag
	Tail    func(money.ID) protocol.Tail // for proofs
}

var (
	errNoOrder       = errors.New("a swap carries an order that is no mint or redeem of this network")
	errOrderReplayed = errors.New("a mint or redeem came under another payment's tag, expiry or home")
	errOrderUnsigned = errors.New("a mint or redeem lacks the issuer's signatures")
)

// checkOrder returns what a swap's order adds to the supply, or takes from it.
//
// The signatures cover the payment's id, and so its amount and expiry. The id
// fixes the tag, the tag and expiry fix the home, and a group confirms one tag and
// expiry at most once. So an order is counted once, whoever replays it and where.
//
// The swap's hashes are not checked here, since that takes the coin key. Its stamp binds them to the order.
func (l *ledger) checkOrder(issuer *Issuer, swap *protocol.Swap) (change protocol.Supply, err error) {
	if l.record.Level().LacksFormatOf(swap.Order) { // a replica of the release before could not read it
		return change, errNoOrder
	}
	var p money.Payment
	ref, err := p.Decode(swap.Order)
	if err != nil || p.Network != issuer.Network || !issuer.isOrder(&p) {
		return change, errNoOrder
	}
	id := ref.ID(p.Network)
	if swap.Tag != issuer.Tag(id) || swap.Expiry != p.Expiry || !l.isHome(&swap.Ref) {
		return change, errOrderReplayed
	}
	if !issuer.signed(id, &p) {
		return change, errOrderUnsigned
	}
	if p.Kind == money.Mint {
		change.Minted.Lo = p.Amount
	} else {
		change.Redeemed.Lo = p.Amount
	}
	return change, nil
}

// isOrder also follows the lineage of one in format 3.
func (i *Issuer) isOrder(p *money.Payment) bool {
	if p.Format == money.Format1 {
		return p.Kind == money.Mint || p.Kind == money.Redeem
	}
	return p.Kind != money.Transfer && p.CheckUnsigned(i.Network, i.Owner) == nil
}

// signed reports whether an order has the signatures of every issuer that it concerns.
func (i *Issuer) signed(id money.ID, p *money.Payment) bool {
	if p.Format == money.Format1 {
		return signedBy(i.Owner, id, p.Signatures)
	}
	from, to := p.Inputs[0].Owner, p.Outputs[0].Owner
	return signedBy(from, id, p.Signatures) && (to == from || signedBy(to, id, p.Signatures)) && p.Lineage.VerifySignatures() == nil
}

// signedBy reports whether enough of an owner's keys have signed an id. Each key counts once.
func signedBy(owner money.Owner, id money.ID, signatures []money.Signature) bool {
	signers := 0
	for _, key := range owner.Keys() {
		at := slices.IndexFunc(signatures, func(s money.Signature) bool { return s.Key == key })
		if at >= 0 && signatures[at].Verify(id) {
			signers++
		}
	}
	return signers >= owner.Threshold()
}

// A supply is what confirmed payments minted and redeemed, by their audit
// numbers, ascending. The first element also holds everything older.
type supply []protocol.Supply

func (s *supply) record(change protocol.Supply, number uint64) {
	at, found := slices.BinarySearchFunc(*s, number, func(e protocol.Supply, n uint64) int { return cmp.Compare(e.Number, n) })
	if !found {
		*s = slices.Insert(*s, at, protocol.Supply{Number: number})
	}
	(*s)[at].Add(change)
	if len(*s) > supplyNumbers {
		(*s)[1].Add((*s)[0])
		*s = slices.Delete(*s, 0, 1)
	}
}

// cut returns the totals of the payments numbered below n, unless that audit is
// too long past to tell.
func (s supply) cut(n uint64) (total *protocol.Supply, known bool) {
	total = &protocol.Supply{Number: n}
	for _, e := range s {
		if e.Number < n {
			total.Add(e)
		}
	}
	return total, len(s) < supplyNumbers || s[0].Number < n
}
