package protocol

import "kestrel.example/kestrel/internal/protocol/wire"

// A validator may number a [Submit] or a patient [Ask], and keep its list of payments until they have their answers. The leader then
// confirms them by their places in that list, at under two bits each where a [Reply] takes 33 bytes. It does so only for the
// first copy that it has had from that validator. Any repeat is answered by its tag, so a validator that has dropped a list loses nothing.
//
// Validators number their frames from [release.Columns] on. The numbers and places are added fields, because a leader must be able to answer
// in the seconds before it may send at that level itself.

// MaxPlaces bounds the payments of a frame whose number counts.
const MaxPlaces = 1 << 16

// Places names some of the payments of one numbered frame.
type Places struct {
	Frame uint64
	At    []uint32 // ascending
	Sum   uint64   // of their references' checksums, so that no damage at either end confirms another payment
}

func (p *Places) code(c *wire.Codec) {
	wire.Numbers(c, &p.Frame, &p.Sum)
	wire.Indexes(c, &p.At, MaxPlaces-1)
}

// Fits reports whether these are places in a frame that had some payments.
func (p *Places) Fits(refs []Ref) bool {
	sum := p.Sum
	for _, at := range p.At {
		if int(at) >= len(refs) {
			return false
		}
		sum -= refs[at].Checksum()
	}
	return sum == 0
}

// addNumber ends a frame with its number, if it has one.
func addNumber(c *wire.Codec, number *uint64) {
	if c.Reading() || *number != 0 {
		c.Added(func(c *wire.Codec) { wire.Number(c, number) })
	}
}
