package money

import (
	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/crypto/p256x8"
)

// A Hint makes one signature quicker to check. It holds two coordinates that the signature and its key leave out, which are
// slow to find and quick to confirm. It is no secret and no part of the payment, and no verdict depends on it. Zeros are no hint.
type Hint = [HintBytes]byte

// HintBytes is the size of a [Hint].
const HintBytes = len(ed25519x8.Hint{})

var _ Hint = p256x8.Hint{}

// NextHint cuts the first hint from a payment's. Those are in the order of its Signatures, and then of its P-256 Consents.
func NextHint(hints []byte) (first Hint, rest []byte) {
	if len(hints) < HintBytes {
		return Hint{}, nil
	}
	return Hint(hints), hints[HintBytes:]
}
