// Package api is the provider API: the code generated from proto/, and the
// conversions between its messages and package money.
//
// Protobuf only carries payments. No id or signature depends on its bytes.
package api

//go:generate go -C ../tools tool buf lint ../proto
//go:generate go -C ../tools tool buf generate ../proto --template ../proto/buf.gen.yaml

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/money"
)

// The limits of one request, or of one message in a stream.
const (
	MaxRequestItems = 4096
	MaxRequestBytes = 1 << 20
	MaxProofs       = 64
)

// MaxResponseBytes is the longest answer that a validator writes in protobuf, and that a client of any release reads.
const MaxResponseBytes = 1 << 20

// The longest that a live server leaves a stream silent.
const (
	HeartbeatInterval      = 100 * time.Millisecond
	QuietHeartbeatInterval = 250 * time.Millisecond // if the stream is quiet, and has something unanswered
	IdleHeartbeatInterval  = 5 * time.Second        // if it is quiet, and has nothing
)

// ClockLeadHeader comes with an answer to Info whose time is ahead of the host's clock, and says by how many seconds.
// It is not a field of the answer, since clients compare the sites' answers, even in the fields that they do not know.
const ClockLeadHeader = "Kestrel-Clock-Lead-Seconds"

// UnsteeredHeader comes with an answer to Info if a payment gains nothing by being steered. It is a header for the same reason.
const UnsteeredHeader = "Kestrel-Unsteered"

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

// Parse is the inverse of [NewRef]. Its error names the field. It refuses an expiry of 0, which is how a missing one
// reads: that would name another payment, which has expired.
func (x *Ref) Parse() (money.Ref, error) {
	r := money.Ref{Expiry: x.GetExpiry()}
	if r.Expiry <= 0 {
		return money.Ref{}, errors.New(`the field "expiry" is missing, or not above 0: give Unix seconds, as in the payment`)
	}
	err := parseField("digest", x.GetDigest(), r.Digest.UnmarshalText)
	return r, err
}

// RefBytes is the size of each of a [SubmitStreamRequest]'s refs.
const RefBytes = 8 + len(money.Digest{})

// AppendRef appends one of those.
func AppendRef(refs []byte, r money.Ref) []byte {
	return append(binary.BigEndian.AppendUint64(refs, uint64(r.Expiry)), r.Digest[:]...)
}

// ParseRefs is the inverse of [AppendRef].
func ParseRefs(raw []byte) ([]money.Ref, error) {
	if len(raw)%RefBytes != 0 {
		return nil, fmt.Errorf(`the field "refs" has %d bytes: give %d for each payment`, len(raw), RefBytes)
	}
	refs := make([]money.Ref, 0, len(raw)/RefBytes)
	for one := range slices.Chunk(raw, RefBytes) {
		ref := money.Ref{Expiry: int64(binary.BigEndian.Uint64(one)), Digest: money.Digest(one[8:])}
		if ref.Expiry <= 0 {
			return nil, fmt.Errorf("the expiry of ref %d is not above 0: give Unix seconds, as in the payment", len(refs))
		}
		refs = append(refs, ref)
	}
	return refs, nil
}

// parseField reads a field that must not be empty.
func parseField(name, text string, parse func([]byte) error) error {
	if text == "" {
		return fmt.Errorf("the field %q is missing", name)
	}
	if err := parse([]byte(text)); err != nil {
		return fmt.Errorf("the field %q: %w", name, err)
	}
	return nil
}

// NewCoin returns the message for c.
func NewCoin(c money.Coin) *Coin {
	return &Coin{
		Payment:    c.Payment.String(),
		Index:      new(uint32(c.Index)),
		KeyVersion: new(uint32(c.KeyVersion)),
		Owner:      c.Owner.String(),
		Value:      c.Value,
	}
}

// Parse is the inverse of [NewCoin]. Its error names the field.
func (x *Coin) Parse() (money.Coin, error) {
	if x.GetIndex() > math.MaxUint16 || x.GetKeyVersion() > math.MaxUint8 || x.GetValue() > money.MaxValue {
		return money.Coin{}, fmt.Errorf("no coin has index %d, key version %d and value %d: one is too large", x.GetIndex(), x.GetKeyVersion(), x.Value)
	}
	c := money.Coin{Index: uint16(x.GetIndex()), Output: money.Output{KeyVersion: uint8(x.GetKeyVersion()), Value: x.GetValue()}}
	err := cmp.Or(parseField("payment", x.GetPayment(), c.Payment.UnmarshalText), parseField("owner", x.GetOwner(), c.Owner.UnmarshalText))
	return c, err
}

// NewAttestation returns the message for a.
func NewAttestation(a money.Attestation) *Attestation {
	return &Attestation{Coordinator: uint32(a.Coordinator), Site: uint32(a.Site), Restores: a.Restores, Signature: a.Signature[:]}
}

// Parse returns the proof's attestations.
func (x *Proof) Parse() (all []money.Attestation, _ error) {
	for i, a := range x.GetAttestations() {
		if i >= money.Sites || a.Coordinator > math.MaxUint16 || a.Site >= money.Sites || len(a.Signature) != len(money.P256Signature{}) {
			return nil, fmt.Errorf("attestation %d of a proof is malformed", i)
		}
		all = append(all, money.Attestation{Coordinator: uint16(a.Coordinator), Site: uint8(a.Site), Restores: a.Restores, Signature: money.P256Signature(a.Signature)})
	}
	return all, nil
}
