// Package stamp makes and checks the stamps which show that a checker has derived a swap.
//
// Its invariant: once stamps are required, a swap reaches a log only if a validator has sent it and a
// checker has derived it from a payment whose signatures are good. So neither can take or make money alone.
//
//   - A stamp is a keyed hash of the whole swap, so it fits no other tag, expiry, hashes or order.
//   - Only the checker and the coordinators' replicas have its key. A replica takes a key only
//     from its checker, in answer to its own question, and never passes it on.
//   - A replica forgets a key when the checker's credential is revoked or replaced.
//   - A stamp that is sent again is a copy of a true payment, which is harmless. So it needs no clock.
//   - A checker has the key but may send no swap, and a validator may send swaps but lacks the key.
package stamp

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Key is one checker's secret. It is derived from the checker's credential, and so lasts through restarts.
type Key [32]byte

// keyNameBytes is how much of a seal names its key, which tells a key that is missing from a seal that is wrong.
const keyNameBytes = 2

// A Sealer applies one key, for one goroutine at a time.
type Sealer struct {
	name [keyNameBytes]byte
	mac  hash.Hash

	// Arguments of interface methods escape, so their buffers live here.
	encoded []byte
	sum     [sha256.Size]byte
}

// NewSealer returns a new sealer for the key.
func (k *Key) NewSealer() *Sealer {
	name := sha256.Sum256(k[:])
	return &Sealer{name: [keyNameBytes]byte(name[:]), mac: hmac.New(sha256.New, k[:])}
}

// Seal returns the seal of a swap.
func (s *Sealer) Seal(swap *protocol.Swap) (seal protocol.Seal) {
	s.encoded = wire.Marshal(s.encoded[:0], swap.Code)
	s.mac.Reset()
	s.mac.Write(s.encoded)
	copy(seal[copy(seal[:], s.name[:]):], s.mac.Sum(s.sum[:0]))
	return seal
}
