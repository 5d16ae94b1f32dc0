package money

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Version is the version of the providers' protocol. It never rises: a new encoding or rule takes a new [Format].
const Version = 1

// A Format is an encoding of payments, with its rules.
type Format uint8

const (
	// Format1 is taken by every cluster.
	Format1 Format = iota
	// Format3 adds conditions, successions, and excerpts that hide the rest of a payment. There is no format 2.
	Format3
)

// Byte returns the first byte of a payment in this format.
func (f Format) Byte() byte { return [...]byte{Format1: 1, Format3: 3}[f] }

// The limits of one payment.
const (
	MaxInputs       = 1024
	MaxOutputs      = 1024
	MaxSignatures   = 1024
	MaxPaymentBytes = 256 << 10 // enough for the three limits above, with owners of one key
	MaxConsents     = 32
)

// usualBodyBytes is room for the body of most payments.
const usualBodyBytes = 512

// Each hash begins with its purpose, and no purpose is a prefix of another.
const (
	bodyDomain    = "kestrel/1/body"
	idDomain      = "kestrel/1/id"
	genesisDomain = "kestrel/1/genesis"
	addressDomain = "kestrel/1/address"

	conditionDomain = "kestrel/1/condition"
	headDomain      = "kestrel/1/head"
	saltDomain      = "kestrel/1/salt"
	leafDomain      = "kestrel/1/leaf"
	nodeDomain      = "kestrel/1/node"
	treeDomain      = "kestrel/1/tree"
)

// A Kind says what a payment does to the supply of money.
type Kind uint8

const (
	// A Transfer leaves the supply as it is.
	Transfer Kind = iota
	// A Mint adds its amount. Its first input is the issuer's authority coin, of
	// value zero, and its first output the next one, so a replay is a double spend.
	Mint
	// A Redeem removes its amount. The issuer signs it as well as the owners.
	// In format 3 it passes on the authority coin, as a mint does.
	Redeem
	// A Succession, in format 3, passes the authority coin to a new issuer, and does nothing else. Both issuers sign it.
	Succession
)

func (k Kind) String() string {
	if k > Succession {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"transfer", "mint", "redeem", "succession"}[k]
}

// A Payment consumes its inputs and creates its outputs, wholly or not at all.
type Payment struct {
	Format  Format
	Network Network
	// Expiry, in Unix seconds, ends the window in which the cluster admits the payment.
	Expiry int64
	// Nonce tells apart payments that are otherwise the same; see also [Payment.Steer].
	Nonce uint64
	Kind  Kind
	// Amount is what is minted or redeemed, and zero in a transfer.
	Amount  uint64
	Inputs  []Coin
	Outputs []Output
	// Signatures are in ascending order of key, as [Payment.AddSignature] keeps them.
	Signatures []Signature

	// The rest is only in format 3.

	// Secret must be random, or the holder of an [Excerpt] can test guesses at the rest of the payment.
	Secret Secret `json:",omitzero"`
	// Consents are in ascending order of their conditions' keys, as [Payment.AddConsent] keeps them.
	Consents []Consent `json:",omitempty"`
	// Lineage, in an order, leads to the owner of the first input.
	Lineage *Lineage `json:",omitempty"`
}

// A Ref is what it takes to ask about a payment. The id is derived from it, so
// a question with the wrong expiry is about some other payment, and cannot make
// a confirmed one read as expired.
type Ref struct {
	Expiry int64  `json:"expiry"`
	Digest Digest `json:"digest"`
}

// ID returns the id of the payment to which r refers.
func (r Ref) ID(network Network) ID {
	return sha256.Sum256(r.appendMessage(make([]byte, 0, len(idDomain)+len(network)+8+len(r.Digest)), &network))
}

// appendMessage appends what the id is the hash of.
func (r *Ref) appendMessage(dst []byte, network *Network) []byte {
	dst = append(append(dst, idDomain...), network[:]...)
	dst = binary.BigEndian.AppendUint64(dst, uint64(r.Expiry))
	return append(dst, r.Digest[:]...)
}

// Ref encodes and hashes the payment.
func (p *Payment) Ref() Ref {
	if p.Format == Format3 {
		ref := Ref{Expiry: p.Expiry}
		p.withTree(func(t *tree) { ref.Digest = *t.digest })
		return ref
	}
	return Ref{p.Expiry, hashOf(bodyDomain, p.appendBody(make([]byte, 0, usualBodyBytes)))}
}

// ID encodes and hashes the payment.
func (p *Payment) ID() ID { return p.Ref().ID(p.Network) }

// Coin returns the coin that output i becomes, given the payment's id.
func (p *Payment) Coin(id ID, i int) Coin { return Coin{id, uint16(i), p.Outputs[i]} }

// Sign adds a signature by each key and returns the id that they signed. Any
// later change to the payment, but for more signatures, makes them void.
func (p *Payment) Sign(keys ...PrivateKey) ID {
	id := p.ID()
	for _, key := range keys {
		p.AddSignature(key.Sign(id))
	}
	return id
}

// AddSignature puts s in its place, instead of any earlier one by the same key.
func (p *Payment) AddSignature(s Signature) {
	if i, found := p.findSignature(s.Key); found {
		p.Signatures[i] = s
	} else {
		p.Signatures = slices.Insert(p.Signatures, i, s)
	}
}

func (p *Payment) findSignature(key PublicKey) (int, bool) {
	if len(p.Signatures) > 0 && p.Signatures[0].Key == key { // as it usually is
		return 0, true
	}
	return slices.BinarySearchFunc(p.Signatures, key, func(s Signature, key PublicKey) int { return s.Key.compare(key) })
}

func hashOf(domain string, data []byte) (sum [sha256.Size]byte) {
	h := sha256.New()
	h.Write([]byte(domain))
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}
