package protocol

import (
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// This file holds the questions that each replica of a coordinator answers from its own state, with no leader and no log entry.

// A PollID begins such a question, and each of its answers.
type PollID struct{ ID uint64 }

// Poll returns the id, to be read or set.
func (p *PollID) Poll() *uint64 { return &p.ID }

// A Polled is one of those messages.
type Polled interface {
	Message
	Poll() *uint64
}

// MaxProofs bounds the payments of a [ProofAsk].
const MaxProofs = 64

// A ProofAsk asks a replica to attest those of some payments that are confirmed. It names no
// tags, because the replica must derive those itself from the ids that it is to sign.
type ProofAsk struct {
	PollID
	Refs []money.Ref
}

func (*ProofAsk) Kind() Kind { return KindProofAsk }

func (m *ProofAsk) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	wire.Slice(c, &m.Refs, len(money.Digest{}), func(ref *money.Ref, c *wire.Codec) {
		wire.Number(c, &ref.Expiry)
		c.Fixed(ref.Digest[:])
	})
	c.Require(len(m.Refs) <= MaxProofs)
}

// Proofs replies to a [ProofAsk].
type Proofs struct {
	PollID
	Restores   uint32
	Signatures []money.P256Signature // one for each payment, and zero unless the replica has it as confirmed
	SettledAt  []int64               // likewise, the log time of that, and zero unless it is one of the latest orders
}

func (*Proofs) Kind() Kind { return KindProofs }

func (m *Proofs) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	wire.Number(c, &m.Restores)
	wire.Slice(c, &m.Signatures, len(money.P256Signature{}), func(s *money.P256Signature, c *wire.Codec) { c.Fixed(s[:]) })
	if c.Since(release.Columns) {
		wire.Slice(c, &m.SettledAt, 1, func(at *int64, c *wire.Codec) { wire.Number(c, at) })
	}
}

// KeptAuthorities is how many authority coins a coordinator remembers. Orders may be logged a little out of turn.
const KeptAuthorities = 4

// An AuthorityAsk asks a replica what its group's last orders have left.
type AuthorityAsk struct{ PollID }

func (*AuthorityAsk) Kind() Kind           { return KindAuthorityAsk }
func (m *AuthorityAsk) Code(c *wire.Codec) { wire.Number(c, &m.ID) }

// Authorities replies to an [AuthorityAsk].
type Authorities struct {
	PollID
	Left [][]byte // each is the bytes of a [money.Authority]
}

func (*Authorities) Kind() Kind { return KindAuthorities }

func (m *Authorities) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	CodeAuthorities(c, &m.Left)
}

// CodeAuthorities writes or reads the bytes of some authorities.
func CodeAuthorities(c *wire.Codec, all *[][]byte) {
	wire.Slice(c, all, 1, func(raw *[]byte, c *wire.Codec) {
		c.Bytes(raw)
		c.Require(len(*raw) <= money.MaxPaymentBytes)
	})
	c.Require(len(*all) <= KeptAuthorities)
}
