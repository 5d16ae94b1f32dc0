package money

import "math/bits"

// Check applies every rule but the costly one: it sees that the right keys have
// signed, and leaves their signatures to a [Verifier], a [P256Verifier] and [Lineage.VerifySignatures].
// The issuer is that of genesis. Its error is an [*Error].
func (p *Payment) Check(network Network, issuer Owner) error {
	if err := p.CheckUnsigned(network, issuer); err != nil {
		return err
	}
	if p.PassesAuthority() {
		issuer = p.Inputs[0].Owner
	}
	return p.checkSigners(issuer)
}

// Verify is [Payment.Check], and then a check of each signature.
func (p *Payment) Verify(network Network, issuer Owner) error {
	if err := p.Check(network, issuer); err != nil {
		return err
	}
	id := p.ID()
	for i := range p.Signatures {
		if s := &p.Signatures[i]; !s.Verify(id) {
			return invalid(BadSignature, "the signature by %s is not over this payment's id", s.Key)
		}
	}
	for _, claim := range p.AppendP256Claims(nil, id) {
		if !claim.Valid() {
			return invalid(BadSignature, "the signature by the P-256 key %x is not over this payment's id", claim.Key)
		}
	}
	return p.Lineage.VerifySignatures()
}

// CheckUnsigned applies the rules that have nothing to do with signatures, as a
// key holder should before signing. Its error is an [*Error].
func (p *Payment) CheckUnsigned(network Network, issuer Owner) error {
	if !p.hasLineage() {
		return p.checkUnsigned(network, &issuer)
	}
	issuer, keys, err := p.Lineage.follow(network, issuer)
	if err == nil {
		err = p.checkUnsigned(network, &issuer)
	}
	if err == nil && p.Kind == Succession {
		keys += p.Outputs[0].Owner.keyCount()
	}
	if keys > MaxLineageKeys {
		return invalid(TooLarge, "all of a network's issuers together may have %d keys, and these have %d", MaxLineageKeys, keys)
	}
	return err
}

// checkUnsigned takes the issuer to whom the payment's lineage leads.
func (p *Payment) checkUnsigned(network Network, issuer *Owner) error {
	if p.Network != network {
		return invalid(WrongNetwork, "the payment is for network %s and this is %s", p.Network, network)
	}
	if err := p.checkShape(); err != nil {
		return err
	}
	if p.repeatsInput() {
		return invalid(RepeatedInput, "two inputs are the same output of the same payment")
	}
	if p.PassesAuthority() && !p.hasAuthority(issuer) {
		return invalid(BadAuthority, "a %s's first input must be the issuer's, and worth zero, as must its first output; only a succession gives that to another", p.Kind)
	}
	return p.checkBalance()
}

func (p *Payment) checkShape() error {
	switch {
	case p.Kind > Succession, p.Kind == Succession && p.Format == Format1:
		return invalid(Malformed, "format %d has no payment of kind %d", p.Format.Byte(), p.Kind)
	case len(p.Consents) > 0 && p.Format == Format1, p.Lineage != nil && !p.hasLineage():
		return invalid(Malformed, "only format 3 has consents, and only its orders have a lineage")
	case p.Kind == Succession && len(p.Inputs)+len(p.Outputs)+len(p.Consents) > 2:
		return invalid(Malformed, "a succession has one input, one output and no consents")
	case p.Expiry < 0:
		return invalid(Malformed, "the expiry must be below 2^63")
	case len(p.Inputs) == 0:
		return invalid(NoInputs, "a payment must spend at least one coin")
	case len(p.Inputs) > MaxInputs || len(p.Outputs) > MaxOutputs || len(p.Signatures) > MaxSignatures:
		return invalid(TooLarge, "the limits are %d inputs, %d outputs and %d signatures: split the payment", MaxInputs, MaxOutputs, MaxSignatures)
	case (p.Amount == 0) != (p.Kind == Transfer || p.Kind == Succession):
		return invalid(BadValue, "a %s cannot state an amount of %d", p.Kind, p.Amount)
	}
	for i := range p.Outputs {
		// Under ZIP-215 anyone can sign for the zero key, which is what a forgotten field holds.
		if p.Outputs[i].Owner == (Owner{}) {
			return invalid(Malformed, "output %d has no owner", i)
		}
	}
	return nil
}

func (p *Payment) repeatsInput() bool {
	type name struct {
		payment ID
		index   uint16
	}
	const fewInputs = 16 // which are quicker to compare in pairs
	if len(p.Inputs) <= fewInputs {
		for i := range p.Inputs {
			for j := range i {
				if a, b := &p.Inputs[i], &p.Inputs[j]; a.Index == b.Index && a.Payment == b.Payment {
					return true
				}
			}
		}
		return false
	}
	seen := make(map[name]struct{}, len(p.Inputs))
	for i := range p.Inputs {
		seen[name{p.Inputs[i].Payment, p.Inputs[i].Index}] = struct{}{}
	}
	return len(seen) < len(p.Inputs)
}

func (p *Payment) hasAuthority(issuer *Owner) bool {
	if len(p.Outputs) == 0 || p.Inputs[0].Value != 0 || p.Outputs[0].Value != 0 {
		return false
	}
	return p.Inputs[0].Owner == *issuer && (p.Outputs[0].Owner != *issuer) == (p.Kind == Succession)
}

func (p *Payment) checkBalance() error {
	var in, out total
	first := 0
	if p.PassesAuthority() {
		first = 1
	}
	switch p.Kind {
	case Mint:
		in.sum = p.Amount
	case Redeem:
		out.sum = p.Amount
	}
	for i := first; i < len(p.Inputs); i++ {
		in.add(p.Inputs[i].Value)
	}
	for i := first; i < len(p.Outputs); i++ {
		out.add(p.Outputs[i].Value)
	}
	if in.bad || out.bad {
		return invalid(BadValue, "each coin must be worth from 1 to 2^56-1, and each side must total less than 2^64")
	}
	if in.sum != out.sum {
		return invalid(Unbalanced, "%d comes in and %d goes out", in.sum, out.sum)
	}
	return nil
}

// A total is one side of a payment.
type total struct {
	sum uint64
	bad bool
}

func (t *total) add(value uint64) {
	var carry uint64
	t.sum, carry = bits.Add64(t.sum, value, 0)
	t.bad = t.bad || carry != 0 || value == 0 || value > MaxValue
}

func (p *Payment) checkSigners(issuer Owner) error {
	for i := 1; i < len(p.Signatures); i++ {
		if p.Signatures[i-1].Key.compare(p.Signatures[i].Key) >= 0 {
			return invalid(Malformed, "signatures must be by distinct keys, in ascending order")
		}
	}
	if err := p.checkConsents(); err != nil {
		return err
	}
	var needed needs
	for i := range p.Inputs {
		if !p.agreedBy(&p.Inputs[i].Owner, clausesCondition, &needed) {
			return invalid(MissingSignature, "input %d needs %d of its owner's keys to sign", i, p.Inputs[i].Owner.Threshold())
		}
	}
	if p.Kind != Transfer && !p.signedBy(&issuer, &needed) {
		return invalid(MissingSignature, "a %s needs %d of the issuer's keys to sign", p.Kind, issuer.Threshold())
	}
	if p.Kind == Succession && !p.signedBy(&p.Outputs[0].Owner, &needed) {
		return invalid(MissingSignature, "a succession needs %d of the new issuer's keys to sign", p.Outputs[0].Owner.Threshold())
	}
	for i := range p.Consents {
		if !needed.consents[i] {
			return invalid(UnneededSignature, "condition %s has no say in this payment, or its clause's owner has not signed", p.Consents[i].Condition.key)
		}
	}
	for i := range p.Signatures {
		if !needed.signatures[i] {
			return invalid(UnneededSignature, "key %s has no say in this payment: leave its signature out", p.Signatures[i].Key)
		}
	}
	return nil
}

// checkConsents applies the rules that each consent must meet, whoever needs it.
func (p *Payment) checkConsents() error {
	if len(p.Consents) > MaxConsents {
		return invalid(TooLarge, "the limit is %d consents: split the payment", MaxConsents)
	}
	for i := range p.Consents {
		c := &p.Consents[i]
		if i > 0 && p.Consents[i-1].Condition.key.compare(c.Condition.key) >= 0 {
			return invalid(Malformed, "consents must be to distinct conditions, in ascending order of their hashes")
		}
		if c.Condition.kind() == p256Condition {
			continue
		}
		if clause, found := c.clause(); !found {
			return invalid(Malformed, "condition %s has no clause %d", c.Condition.key, c.Clause)
		} else if !clause.allows(p.Expiry) {
			return invalid(BadExpiry, "clause %d of condition %s does not allow the expiry %d", c.Clause, c.Condition.key, p.Expiry)
		}
	}
	return nil
}

// needs marks the signatures and consents that have a say in a payment.
type needs struct {
	signatures [MaxSignatures]bool
	consents   [MaxConsents]bool
	judged     [MaxConsents]bool
}

// signedBy is [Payment.agreedBy] for an issuer. Through a clause, one holder's signature could count for two.
func (p *Payment) signedBy(owner *Owner, needed *needs) bool {
	return p.agreedBy(owner, noCondition, needed)
}

// agreedBy reports whether enough of an owner's keys have signed, or have
// consented as conditions up to some type. It marks their signatures and consents.
func (p *Payment) agreedBy(owner *Owner, highest conditionType, needed *needs) bool {
	signers := 0
	for k := range owner.keyCount() {
		if i, found := p.findSignature(owner.key(k)); found {
			needed.signatures[i] = true
			signers++
		} else if i, found := p.findConsent(owner.key(k)); found && p.meets(i, highest, needed) {
			needed.consents[i] = true
			signers++
		}
	}
	return signers >= owner.Threshold()
}

// meets reports whether consent i holds. It judges a clause once, however many inputs rest on it.
func (p *Payment) meets(i int, highest conditionType, needed *needs) bool {
	c := &p.Consents[i]
	if c.Condition.kind() > highest {
		return false
	}
	if c.Condition.kind() == p256Condition {
		return true
	}
	if needed.judged[i] {
		return needed.consents[i]
	}
	needed.judged[i] = true
	clause, _ := c.clause()
	return p.agreedBy(&clause.Owner, p256Condition, needed)
}
