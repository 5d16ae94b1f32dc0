// Package api is the provider API: the code generated from proto/, and the
// conversions between its messages and package money.
//
// Protobuf only carries payments. No id or signature depends on its bytes.
package api

//go:generate go -C ../tools tool buf lint ../proto
//go:generate go -C ../tools tool buf generate ../proto --template ../proto/buf.gen.yaml

import (
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"kestrel.example/kestrel/money"
)

// The limits of one request, or of one message in a stream.
const (
	MaxRequestItems = 4096
	MaxRequestBytes = 1 << 20
)

// HeartbeatInterval is the longest that a live server leaves a stream silent.
const HeartbeatInterval = 100 * time.Millisecond

// TicketPrefix begins every ticket.
const TicketPrefix = "kestrel-ticket-"

// Ticket returns the name that a provider offers as one more application protocol (ALPN) in its TLS
// handshake, given its certificate's serial in lower-case hexadecimal without leading zeros. With it, a validator can tell
// the provider's first packet from a flood at the same address. It opens nothing: a thief can only crowd out its holder, and only from its holder's address.
func Ticket(serial string) string {
	sum := sha256.Sum256([]byte(TicketPrefix + serial))
	return fmt.Sprintf("%s%x", TicketPrefix, sum[:16])
}

// reasonsPerAnswer is the span of reason numbers that belongs to each answer.
const reasonsPerAnswer = 100

// Answer returns the answer that goes with a reason, even one newer than this program.
func (r Reason) Answer() Answer { return Answer(r / reasonsPerAnswer) }

// InvalidReason returns the reason that the API gives for a broken rule.
func InvalidReason(r money.Reason) Reason {
	return Reason(Answer_ANSWER_INVALID)*reasonsPerAnswer + Reason(r)
}

// PublishedLimits returns the limits that validators enforce.
func PublishedLimits() *Limits {
	return &Limits{
		MaxInputs:       money.MaxInputs,
		MaxOutputs:      money.MaxOutputs,
		MaxSignatures:   money.MaxSignatures,
		MaxOwnerKeys:    money.MaxOwnerKeys,
		MaxPaymentBytes: money.MaxPaymentBytes,
		MaxValue:        money.MaxValue,
		MaxRequestItems: MaxRequestItems,
		MaxRequestBytes: MaxRequestBytes,
	}
}

// NewRef returns the message for r.
func NewRef(r money.Ref) *Ref { return &Ref{Expiry: r.Expiry, Digest: r.Digest.String()} }

// Parse is the inverse of [NewRef].
func (x *Ref) Parse() (money.Ref, error) {
	r := money.Ref{Expiry: x.GetExpiry()}
	if r.Expiry < 0 {
		return money.Ref{}, fmt.Errorf("the expiry is %d: give Unix seconds, as in the payment", r.Expiry)
	}
	err := r.Digest.UnmarshalText([]byte(x.GetDigest()))
	return r, err
}

// NewCoin returns the message for c.
func NewCoin(c money.Coin) *Coin {
	return &Coin{
		Payment:    c.Payment.String(),
		Index:      uint32(c.Index),
		KeyVersion: uint32(c.KeyVersion),
		Owner:      c.Owner.String(),
		Value:      c.Value,
	}
}

// Parse is the inverse of [NewCoin].
func (x *Coin) Parse() (money.Coin, error) {
	if x.GetIndex() > math.MaxUint16 || x.GetKeyVersion() > math.MaxUint8 || x.GetValue() > money.MaxValue {
		return money.Coin{}, fmt.Errorf("no coin has index %d, key version %d and value %d: one is too large", x.Index, x.KeyVersion, x.Value)
	}
	owner, err := money.ParseAddress(x.GetOwner())
	if err != nil {
		return money.Coin{}, err
	}
	c := money.Coin{Index: uint16(x.Index), Output: money.Output{KeyVersion: uint8(x.KeyVersion), Owner: owner, Value: x.Value}}
	err = c.Payment.UnmarshalText([]byte(x.Payment))
	return c, err
}
