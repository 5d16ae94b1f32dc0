package money

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// MaxClauses bounds the clauses of one condition.
const MaxClauses = 4

// A conditionType is the byte that follows a condition's salt. A condition may rest only on those of lower types, so none is recursive.
type conditionType uint8

const (
	noCondition conditionType = iota
	p256Condition
	clausesCondition
)

// A Secret is random bytes that keep a hash from being guessed.
type Secret [16]byte

// NewSecret returns a random secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// MarshalText returns s in hexadecimal.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText is the inverse of [Secret.MarshalText].
func (s *Secret) UnmarshalText(text []byte) error { return unhex(s[:], text, "secret") }

// A Condition is a way to own coins other than by an Ed25519 key. Its hash stands wherever such a key can, so a payer
// need not know of it. Whoever forgets a condition has lost its coins. Conditions are equal under == exactly when their bytes are.
type Condition struct {
	raw string
	key PublicKey
}

// A Clause lets an owner spend a coin, by a payment whose expiry is within bounds.
//
// A payment can be admitted a whole admission window before its expiry. So a
// clause that is to open at some time needs a MinExpiry of that time plus the window.
type Clause struct {
	Owner     Owner
	MinExpiry int64
	MaxExpiry int64 // or 0 for no bound
}

func (c *Clause) allows(expiry int64) bool {
	return expiry >= c.MinExpiry && (c.MaxExpiry == 0 || expiry <= c.MaxExpiry)
}

// P256Condition returns a condition that a signature by a P-256 key meets. Its salt is the first,
// counting up from the given one, with which its hash passes [PublicKey.Check], as payers' wallets require.
func P256Condition(salt Secret, key P256Key) (Condition, error) {
	if _, err := key.ECDSA(); err != nil {
		return Condition{}, err
	}
	return newCondition(slices.Concat(salt[:], []byte{byte(p256Condition)}, key[:]))
}

// ClausesCondition returns a condition that any one of some clauses meets. Their owners
// may have Ed25519 and P-256 keys, but no further clauses. The salt is as for [P256Condition].
func ClausesCondition(salt Secret, clauses ...Clause) (Condition, error) {
	raw := append(salt[:], byte(clausesCondition), byte(min(len(clauses), MaxClauses+1)))
	for _, c := range clauses {
		raw = binary.BigEndian.AppendUint64(c.Owner.Append(raw), uint64(c.MinExpiry))
		raw = binary.BigEndian.AppendUint64(raw, uint64(c.MaxExpiry))
	}
	return newCondition(raw)
}

// newCondition takes sixteen tries on average.
func newCondition(raw []byte) (Condition, error) {
	for counter := raw[len(Secret{})-8:]; ; binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)+1) {
		if c, err := DecodeCondition(raw); err != nil || c.key.Check() == nil {
			return c, err
		}
	}
}

// DecodeCondition is the inverse of [Condition.Append]. Its error is an [*Error].
func DecodeCondition(raw []byte) (Condition, error) {
	r := reader{rest: raw}
	c := r.condition()
	if err := r.end(); err != nil {
		return Condition{}, err
	}
	return c, nil
}

// Append appends the condition's canonical bytes to dst.
func (c Condition) Append(dst []byte) []byte { return append(dst, c.raw...) }

// Key returns the condition's hash.
func (c Condition) Key() PublicKey { return c.key }

// Owner returns the owner that only this condition satisfies.
func (c Condition) Owner() Owner { return c.key.Owner() }

// Salt returns the salt that the condition came to have.
func (c Condition) Salt() (salt Secret) {
	copy(salt[:], c.raw)
	return salt
}

// beforeTerms is the length of a condition's salt and type.
const beforeTerms = len(Secret{}) + 1

func (c *Condition) kind() conditionType {
	if c.raw == "" {
		return noCondition
	}
	return conditionType(c.raw[beforeTerms-1])
}

// P256Key returns the condition's key, or zero if it has clauses.
func (c Condition) P256Key() (key P256Key) {
	if c.kind() == p256Condition {
		copy(key[:], c.raw[beforeTerms:])
	}
	return key
}

// Clauses returns the condition's clauses, or none if it is a P-256 key.
func (c Condition) Clauses() []Clause {
	if c.kind() != clausesCondition {
		return nil
	}
	r := reader{rest: []byte(c.raw[beforeTerms:])}
	return r.clauses(nil)
}

// MarshalText returns the condition's bytes in hexadecimal.
func (c Condition) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(c.raw)), nil }

// UnmarshalText is the inverse of [Condition.MarshalText].
func (c *Condition) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("a condition is written in hexadecimal: %w", err)
	}
	*c, err = DecodeCondition(raw)
	return err
}

// A Consent is to a condition what a signature is to a key. The payment's id does not cover it.
type Consent struct {
	Condition Condition
	Signature P256Signature // of the payment's id, if the condition is a P-256 key
	Clause    uint8         // or else which clause is met, from 0; its owner signs like any other
}

// AddConsent puts c in its place, instead of any earlier one to the same condition.
func (p *Payment) AddConsent(c Consent) {
	if i, found := p.findConsent(c.Condition.key); found {
		p.Consents[i] = c
	} else {
		p.Consents = slices.Insert(p.Consents, i, c)
	}
}

func (p *Payment) findConsent(key PublicKey) (int, bool) {
	return slices.BinarySearchFunc(p.Consents, key, func(c Consent, key PublicKey) int { return c.Condition.key.compare(key) })
}

func (c *Consent) append(dst []byte) []byte {
	if dst = c.Condition.Append(dst); c.Condition.kind() == p256Condition {
		return append(dst, c.Signature[:]...)
	}
	return append(dst, c.Clause)
}

// clause returns the clause that a consent names, if its condition has it.
func (c *Consent) clause() (Clause, bool) {
	if clauses := c.Condition.Clauses(); int(c.Clause) < len(clauses) {
		return clauses[c.Clause], true
	}
	return Clause{}, false
}

func (r *reader) consent(c *Consent) {
	if *c = (Consent{Condition: r.condition()}); c.Condition.kind() == p256Condition {
		c.Signature = P256Signature(r.next(len(c.Signature)))
	} else {
		c.Clause = r.uint8()
	}
}

func (r *reader) condition() Condition {
	start := r.rest
	r.next(len(Secret{}))
	switch kind := conditionType(r.uint8()); kind {
	case p256Condition:
		if key := r.next(len(P256Key{})); key[0] != 2 && key[0] != 3 {
			r.fail(Malformed, "a P-256 key must be compressed, and so begin with 2 or 3")
		}
	case clausesCondition:
		r.clauses(make([]Clause, 0, MaxClauses))
	default:
		r.fail(Malformed, "%d is not a type of condition", kind)
	}
	if r.err != nil {
		return Condition{}
	}
	raw := r.since(start)
	return Condition{string(raw), hashOf(conditionDomain, raw)}
}

func (r *reader) clauses(dst []Clause) []Clause {
	n := r.uint8()
	if n < 1 || n > MaxClauses {
		r.fail(Malformed, "a condition has from 1 to %d clauses", MaxClauses)
		return nil
	}
	for range n {
		var c Clause
		r.owner(&c.Owner)
		c.MinExpiry, c.MaxExpiry = int64(r.uint64()), int64(r.uint64())
		if c.Owner == (Owner{}) || c.MinExpiry < 0 || c.MaxExpiry < 0 {
			r.fail(Malformed, "a clause needs an owner, and bounds below 2^63")
		}
		dst = append(dst, c)
	}
	return dst
}
