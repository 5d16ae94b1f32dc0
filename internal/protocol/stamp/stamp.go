// Package stamp makes and checks the stamps which show that a checker has derived a swap.
//
// Its invariant: once stamps are required, a swap reaches a log only if a validator has sent it and a
// checker has derived it from a payment whose signatures are good. So neither can take or make money alone.
//
//   - A stamp is a keyed hash of the whole swap, so it fits no other tag, tail, expiry, hashes or order.
//     Below [release.Guards] it is short, which means that it leaves out the tail.
//   - Only the checker and the coordinators' replicas have its key. A replica takes a key only
//     from its checker, in answer to its own question, and never passes it on.
//   - A replica forgets a key when the checker's credential is revoked or replaced.
//   - A stamp that is sent again is a copy of a true payment, which is harmless. So it needs no clock.
//   - A checker has the key but may send no swap, and a validator may send swaps but lacks the key.
package stamp

import (
	"crypto/sha256"

	"kestrel.example/kestrel/internal/crypto/sha256x16"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Key is one checker's secret. It is derived from the checker's credential, and so lasts through restarts.
type Key [32]byte

// keyNameBytes is how much of a seal names its key, which tells a key that is missing from a seal that is wrong.
const keyNameBytes = 2

// A Sealer applies one key, for one goroutine at a time.
type Sealer struct {
	name [keyNameBytes]byte
	mac  *sha256x16.Hasher
}

// NewSealer returns a new sealer for the key.
func (k *Key) NewSealer() *Sealer {
	name := sha256.Sum256(k[:])
	return &Sealer{name: [keyNameBytes]byte(name[:]), mac: sha256x16.NewHMAC((*[32]byte)(k))}
}

// Seal returns the seal of a swap, at the newest level.
func (s *Sealer) Seal(swap *protocol.Swap) protocol.Seal {
	return s.SealAll(release.Newest, []protocol.Swap{*swap})[0]
}

// nameAt returns the key's name in the seals of a level. One bit of it tells short seals from the others.
func (s *Sealer) nameAt(level release.Level) [keyNameBytes]byte {
	name := s.name
	if level >= release.Guards {
		name[0] ^= 1
	}
	return name
}

// SealAll returns the seals that some swaps have at a level. It hashes them side by side.
func (s *Sealer) SealAll(level release.Level, swaps []protocol.Swap) []protocol.Seal {
	sums, seals := make([][sha256.Size]byte, len(swaps)), make([]protocol.Seal, len(swaps))
	var c wire.Codec
	for i := range swaps {
		c.Begin(min(level, release.Guards), s.mac.Buffer()) // the last level that has a name of its own
		swaps[i].Code(&c)
		s.mac.Add(&sums[i], c.Written(), nil)
	}
	s.mac.Flush()
	name := s.nameAt(level)
	for i := range seals {
		copy(seals[i][copy(seals[i][:], name[:]):], sums[i][:])
	}
	return seals
}
