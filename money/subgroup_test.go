package money

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

func TestAKeysCheckAgreesWithMultiplyingByTheOrder(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	keys := make([]PublicKey, 3000)
	for i := range keys {
		random.Read(keys[i][:])
	}
	for low := range 256 { // the least and the greatest values, of which some are not reduced
		high := PublicKey(bytes.Repeat([]byte{0xff}, 32))
		high[0] = byte(low)
		keys = append(keys, PublicKey{byte(low)}, high)
	}
	multiple := curve.NewEdwardsPoint().Identity()
	for range 20 {
		for _, small := range curve.EIGHT_TORSION {
			keys = append(keys, PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().Add(multiple, small))))
		}
		multiple.Add(multiple, curve.ED25519_BASEPOINT_POINT)
	}
	for _, key := range keys {
		for range 2 {
			key[31] ^= 0x80
			point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
			if sound := err == nil && !point.IsSmallOrder() && point.IsTorsionFree(); sound != (key.Check() == nil) {
				t.Errorf("%s: sound is %v, and the check gives %v", key, sound, key.Check())
			}
		}
	}
}

func BenchmarkCheckKey(b *testing.B) {
	key := GenerateKey().Public()
	for b.Loop() {
		key.Check()
	}
}
