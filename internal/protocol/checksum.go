package protocol

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// These checksums find damage in a payment that waits in memory. They are no defence against a forger.

// Checksum covers the reference. It is sent in [Places], and so must never change.
func (ref *Ref) Checksum() uint64 {
	return stir(stir(uint64(ref.Expiry), (*[16]byte)(&ref.Tag)), (*[16]byte)(&ref.Tail))
}

// ChecksumOfRest covers the swap's hashes and its order.
func (s *Swap) ChecksumOfRest() uint64 {
	sum := uint64(len(s.Inputs))
	for _, hashes := range [...][]Hash{s.Inputs, s.Outputs} {
		for i := range hashes {
			sum = stir(stir(sum, (*[16]byte)(hashes[i][:16])), (*[16]byte)(hashes[i][16:]))
		}
	}
	if s.Issuing() {
		return sum + xxhash.Sum64(s.Order)
	}
	return sum
}

// Checksum covers the reply.
func (r *Reply) Checksum() uint64 {
	return stir(stir(uint64(r.Answer), (*[16]byte)(&r.Tag)), (*[16]byte)(&r.Tail))
}

// stir adds 16 bytes to a sum with one multiplication. For so few, a call of a general hash takes several times as long.
func stir(sum uint64, b *[16]byte) uint64 {
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(b[:8])^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(b[8:])^0xc2b2ae3d27d4eb4f^sum)
	return hi ^ lo
}
