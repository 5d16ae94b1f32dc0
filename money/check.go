package money

import "math/bits"

// Check applies every rule but the costly one: it sees that the right keys have
// signed, and leaves their signatures to a [Verifier]. Its error is an [*Error].
func (p *Payment) Check(network Network, issuer Owner) error {
	if err := p.CheckUnsigned(network, issuer); err != nil {
		return err
	}
	return p.checkSigners(issuer)
}

// Verify is [Payment.Check], and then [Signature.Verify] for each signature.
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
	return nil
}

// CheckUnsigned applies the rules that have nothing to do with signatures, as a
// key holder should before signing. Its error is an [*Error].
func (p *Payment) CheckUnsigned(network Network, issuer Owner) error {
	if p.Network != network {
		return invalid(WrongNetwork, "the payment is for network %s and this is %s", p.Network, network)
	}
	if err := p.checkShape(); err != nil {
		return err
	}
	if p.repeatsInput() {
		return invalid(RepeatedInput, "two inputs are the same output of the same payment")
	}
	if p.Kind == Mint && !p.passesAuthority(issuer) {
		return invalid(BadAuthority, "a mint's first input and first output must be the issuer's, and worth zero")
	}
	return p.checkBalance()
}

func (p *Payment) checkShape() error {
	switch {
	case p.Kind > Redeem:
		return invalid(Malformed, "there is no payment of %s", p.Kind)
	case p.Expiry < 0:
		return invalid(Malformed, "the expiry must be below 2^63")
	case len(p.Inputs) == 0:
		return invalid(NoInputs, "a payment must spend at least one coin")
	case len(p.Inputs) > MaxInputs || len(p.Outputs) > MaxOutputs || len(p.Signatures) > MaxSignatures:
		return invalid(TooLarge, "the limits are %d inputs, %d outputs and %d signatures: split the payment", MaxInputs, MaxOutputs, MaxSignatures)
	case (p.Amount == 0) != (p.Kind == Transfer):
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

func (p *Payment) passesAuthority(issuer Owner) bool {
	isAuthority := func(o *Output) bool { return o.Value == 0 && o.Owner == issuer }
	return len(p.Outputs) > 0 && isAuthority(&p.Inputs[0].Output) && isAuthority(&p.Outputs[0])
}

func (p *Payment) checkBalance() error {
	var in, out total
	first := 0
	switch p.Kind {
	case Mint:
		in.sum, first = p.Amount, 1 // past the authority coins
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
	var needed [MaxSignatures]bool
	for i := range p.Inputs {
		if !p.signedBy(&p.Inputs[i].Owner, &needed) {
			return invalid(MissingSignature, "input %d needs %d of its owner's keys to sign", i, p.Inputs[i].Owner.Threshold())
		}
	}
	if p.Kind != Transfer && !p.signedBy(&issuer, &needed) {
		return invalid(MissingSignature, "a %s needs %d of the issuer's keys to sign", p.Kind, issuer.Threshold())
	}
	for i := range p.Signatures {
		if !needed[i] {
			return invalid(UnneededSignature, "key %s has no say in this payment: leave its signature out", p.Signatures[i].Key)
		}
	}
	return nil
}

// signedBy reports whether enough of an owner's keys have signed, and marks their signatures.
func (p *Payment) signedBy(owner *Owner, needed *[MaxSignatures]bool) bool {
	signers := 0
	for k := range owner.keyCount() {
		if i, found := p.findSignature(owner.key(k)); found {
			needed[i] = true
			signers++
		}
	}
	return signers >= owner.Threshold()
}
