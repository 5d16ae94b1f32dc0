package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// This file holds what validators and coordinators ask of checkers. Package stamp has the argument for safety.

// A Stamp is a checker's word that it has derived a swap from a payment whose signatures are good.
// It is two bytes that name the checker, and then its [Seal]. The zero value is no stamp.
type Stamp [2 + len(Seal{})]byte

// A Seal is two bytes that name a key, and 96 bits of that key's hash of a swap. The zero value is a refusal.
type Seal [14]byte

// NewStamp returns a checker's stamp.
func NewStamp(checker Node, seal Seal) (s Stamp) {
	binary.BigEndian.PutUint16(s[:], 1+checker.Group*Sites+uint16(checker.Site))
	copy(s[2:], seal[:])
	return s
}

// Checker returns the checker that the stamp names, if it names one. That is only a claim.
func (s *Stamp) Checker() (_ Node, named bool) {
	n := binary.BigEndian.Uint16(s[:])
	return Node{Role: Checker, Group: (n - 1) / Sites, Site: Site((n - 1) % Sites)}, n > 0
}

// Seal returns the rest of the stamp.
func (s *Stamp) Seal() Seal { return Seal(s[2:]) }

// codeStamps codes the stamps of all of some swaps, or of none.
func codeStamps(c *wire.Codec, swaps []Swap) {
	stamped := slices.ContainsFunc(swaps, func(s Swap) bool { return s.Stamp != Stamp{} })
	if c.Bools(&stamped); stamped {
		for i := range swaps {
			c.Fixed(swaps[i].Stamp[:])
		}
	}
}

// A [Check] ends with the payment that takes it to either of these, so that none holds a checker's worker for long.
// A signature costs least in a large request, so a validator's usual batch should fit in one.
const (
	MaxCheckBytes    = 512 << 10
	MaxCheckPayments = 2048
)

// MaxCheckBytesAt returns what [MaxCheckBytes] is at a level.
func MaxCheckBytesAt(level release.Level) int {
	if level < release.Columns {
		return MaxCheckBytes / 2
	}
	return MaxCheckBytes
}

// A Check asks a checker for the stamps of some payments. With none it only asks whether the checker answers.
type Check struct {
	ID        uint64
	GroupSize int // how many signatures to verify together
	Payments  [][]byte
	// Hints are none, or some bytes for each payment that make its signatures quicker to check; see money.Hint.
	Hints [][]byte
}

func (*Check) Kind() Kind { return KindCheck }

// Bytes is about the size of the encoding of m.
func (m *Check) Bytes() (n int) {
	for _, payment := range m.Payments {
		n += 2 + len(payment)
	}
	for _, hints := range m.Hints {
		n += 2 + len(hints)
	}
	return n
}

func (m *Check) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	wire.UpTo(c, &m.GroupSize, math.MaxUint16)
	n, bytes := len(m.Payments), 0
	if wire.UpTo(c, &n, MaxCheckPayments); c.Reading() && n > 0 {
		m.Payments = make([][]byte, n)
	}
	for i := range m.Payments {
		c.Require(bytes < MaxCheckBytesAt(c.Level()))
		c.Bytes(&m.Payments[i])
		bytes += len(m.Payments[i])
	}
	if c.Since(release.Columns) {
		wire.Slice(c, &m.Hints, 1, func(hints *[]byte, c *wire.Codec) { c.Bytes(hints) })
		c.Require(len(m.Hints) == 0 || len(m.Hints) == n)
	}
}

// Checked replies to a [Check], with a seal for each payment.
type Checked struct {
	ID    uint64
	Seals []Seal
}

func (*Checked) Kind() Kind   { return KindChecked }
func (m *Checked) Bytes() int { return len(m.Seals) * len(Seal{}) }

func (m *Checked) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	wire.Slice(c, &m.Seals, len(Seal{}), func(s *Seal, c *wire.Codec) { c.Fixed(s[:]) })
}

// A KeyAsk is a coordinator replica's request for a checker's key.
type KeyAsk struct{ Nonce uint64 }

func (*KeyAsk) Kind() Kind           { return KindKeyAsk }
func (m *KeyAsk) Code(c *wire.Codec) { wire.Number(c, &m.Nonce) }

// A Key replies to a [KeyAsk].
type Key struct {
	Nonce  uint64
	Secret [32]byte
}

func (*Key) Kind() Kind { return KindKey }

func (m *Key) Code(c *wire.Codec) {
	wire.Number(c, &m.Nonce)
	c.Fixed(m.Secret[:])
}
