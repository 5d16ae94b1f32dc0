package money

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// MaxLineageKeys bounds the keys of all the issuers that a network ever has, each issuer's counted
// afresh. The longest lineage then leaves a payment room for a mint with the most outputs.
const MaxLineageKeys = 500

// A Lineage is the successions that lead from the issuer of genesis to a later one. It never changes, and nil is the empty one.
//
// Each succession's id covers that of the one before, and an order's covers the last. A lineage shows that they
// were signed, and not that they settled. Only the authority coin shows that, of which there is never more than one.
type Lineage struct{ steps []step }

type step struct {
	succession Payment // whose lineage is the steps before
	id         ID
}

func (l *Lineage) all() []step {
	if l == nil {
		return nil
	}
	return l.steps
}

// Len returns the number of successions.
func (l *Lineage) Len() int { return len(l.all()) }

// FirstExpiry returns the expiry of the first succession, which there must be.
func (l *Lineage) FirstExpiry() int64 { return l.steps[0].succession.Expiry }

// An Authority is what the issuer's next order needs: the coin to spend, and the lineage of its owner.
type Authority struct {
	Coin    Coin
	Lineage *Lineage
}

// PassesAuthority reports whether the payment is of a kind that spends the authority coin.
func (p *Payment) PassesAuthority() bool {
	return p.Kind == Mint || p.Kind != Transfer && p.Format == Format3
}

// Leaves returns the authority that a valid order leaves once it is confirmed, unless it passes none.
func (p *Payment) Leaves(id ID) (Authority, bool) {
	if !p.PassesAuthority() || len(p.Outputs) == 0 {
		return Authority{}, false
	}
	a := Authority{p.Coin(id, 0), p.Lineage}
	if p.Kind == Succession {
		own := *p
		own.Inputs, own.Outputs, own.Signatures = slices.Clone(p.Inputs), slices.Clone(p.Outputs), slices.Clone(p.Signatures)
		a.Lineage = &Lineage{append(slices.Clip(p.Lineage.all()), step{own, id})}
	}
	return a, true
}

// Append appends the authority's canonical bytes to dst.
func (a *Authority) Append(dst []byte) []byte { return a.Lineage.append(a.Coin.Append(dst)) }

// DecodeAuthority is the inverse of [Authority.Append]. Its error is an [*Error].
func DecodeAuthority(raw []byte) (a Authority, _ error) {
	r := reader{rest: raw}
	r.coin(&a.Coin)
	a.Lineage = r.lineage()
	return a, r.end()
}

// Verify checks that an order which spent the coin could be valid. It cannot tell whether the coin exists.
func (a *Authority) Verify(network Network, first Owner) error {
	issuer, _, err := a.Lineage.follow(network, first)
	if err != nil {
		return err
	}
	if a.Coin.Owner != issuer || a.Coin.Value != 0 {
		return invalid(BadAuthority, "the coin is not an authority coin of the issuer to whom the lineage leads")
	}
	return a.Lineage.VerifySignatures()
}

// Verify checks that the successions lead on from the first issuer, and were signed.
func (l *Lineage) Verify(network Network, first Owner) error {
	if _, _, err := l.follow(network, first); err != nil {
		return err
	}
	return l.VerifySignatures()
}

// Names reports whether any of the successions made an owner the issuer.
func (l *Lineage) Names(owner Owner) bool {
	for i := range l.all() {
		if outputs := l.steps[i].succession.Outputs; len(outputs) > 0 && outputs[0].Owner == owner {
			return true
		}
	}
	return false
}

// LeadsTo reports whether the last of the successions made an owner the issuer.
func (l *Lineage) LeadsTo(owner Owner) bool {
	return l.Len() > 0 && (&Lineage{l.steps[l.Len()-1:]}).Names(owner)
}

// Extends reports whether the lineage begins with all of another's successions.
func (l *Lineage) Extends(other *Lineage) bool {
	n := other.Len()
	return n == 0 || n <= l.Len() && l.steps[n-1].id == other.steps[n-1].id
}

// follow applies every rule to the successions but the costly one. It returns the issuer to whom they lead, and the keys of all so far.
func (l *Lineage) follow(network Network, first Owner) (issuer Owner, keys int, _ error) {
	issuer, keys = first, first.keyCount()
	for i := range l.all() {
		s := &l.steps[i].succession
		err := s.checkUnsigned(network, &issuer)
		if err == nil {
			err = s.checkSigners(issuer)
		}
		if err != nil {
			return Owner{}, 0, invalid(BadAuthority, "succession %d of the lineage: %v", i, err)
		}
		issuer = s.Outputs[0].Owner
		keys += issuer.keyCount()
	}
	return issuer, keys, nil
}

// VerifySignatures checks what [Payment.Check] leaves of a lineage. Its error is an [*Error].
func (l *Lineage) VerifySignatures() error {
	for i, s := range l.all() {
		for _, signature := range s.succession.Signatures {
			if !signature.Verify(s.id) {
				return invalid(BadSignature, "the signature by %s is not over succession %d of the lineage", signature.Key, i)
			}
		}
	}
	return nil
}

func (l *Lineage) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(l.Len()))
	for i := range l.all() {
		dst = l.steps[i].succession.appendWithoutLineage(dst)
	}
	return dst
}

func (r *reader) lineage() (l *Lineage) {
	steps := make([]step, r.count("successions", MaxLineageKeys, minCoinBytes+minOutputBytes+signatureBytes))
	for i := range steps {
		s := &steps[i].succession
		if r.withoutLineage(s); s.Format != Format3 || s.Kind != Succession {
			r.fail(Malformed, "a lineage holds only successions")
		}
		if r.err != nil {
			return nil
		}
		s.Lineage = l
		steps[i].id, l = s.ID(), &Lineage{steps[:i+1]}
	}
	return l
}

// MarshalText returns the lineage's bytes in base 64.
func (l *Lineage) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, l.append(nil)), nil
}

// UnmarshalText is the inverse of [Lineage.MarshalText].
func (l *Lineage) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := reader{rest: raw}
	l.steps = r.lineage().all()
	return r.end()
}
