package protocol

import (
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Tail is what a payment's [Tag] leaves out of its id. The two together are as hard to make collide as the id.
//
// A thief who has the tag key can find two payments with one tag, in about 2^64 hashes. Tables and maps still go by the tag, and have room
// for one of them. The tail says which that is, so the other never gets its answer. It is told to try again until there is room, or it has expired.
//
// The zero value is that of a payment whose tail is not known, as in all that was logged below [release.Guards].
type Tail [16]byte

// Known reports whether t is a payment's tail.
func (t Tail) Known() bool { return t != Tail{} }

// Fits reports whether two payments with one tag are to be taken for the same.
func (t Tail) Fits(other Tail) bool { return t == other || !t.Known() || !other.Known() }

// Short returns the reference without its tail, as a log below [release.Guards] has it.
func (ref Ref) Short() Ref { return Ref{Tag: ref.Tag, Expiry: ref.Expiry} }

// Code writes or reads the tail, at the levels that store one.
func (t *Tail) Code(c *wire.Codec) {
	if c.Since(release.Guards) {
		c.Fixed(t[:])
	}
}

// codeTails codes the tails of all of some items, or of none.
func codeTails[T any](c *wire.Codec, items []T, tail func(*T) *Tail) {
	known := anyTail(items, tail)
	if c.Bools(&known); !known {
		return
	}
	const size = len(Tail{})
	for i, span := 0, c.Span(size*len(items)); len(span) >= size; i, span = i+1, span[size:] {
		if c.Reading() {
			*tail(&items[i]) = Tail(span)
		} else {
			*(*Tail)(span) = *tail(&items[i])
		}
	}
}

func anyTail[T any](items []T, tail func(*T) *Tail) bool {
	for i := range items {
		if tail(&items[i]).Known() {
			return true
		}
	}
	return false
}

func (ref *Ref) tail() *Tail { return &ref.Tail }
func (r *Reply) tail() *Tail { return &r.Tail }
