package money

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/crypto/p256x8"
)

// No signature is known on which the two differ, so here the library is made to say the opposite.
func TestAfterADisagreementOnP256TheLibraryJudgesEverySignature(t *testing.T) {
	if !p256x8.Supported() {
		t.Skip("there is no vector unit to disagree with")
	}
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	public, _ := key.PublicKey.Bytes()
	public[0] = 2 + public[64]&1
	good := P256Claim{Key: [33]byte(public)}
	r, s, _ := ecdsa.Sign(rand.Reader, key, good.Digest[:])
	r.FillBytes(good.Signature[:32])
	s.FillBytes(good.Signature[32:])
	forged := good
	forged.Digest[0] ^= 1

	defer func(before func(*P256Claim) bool) { libraryAcceptsP256 = before; disagreed.Store(false) }(libraryAcceptsP256)
	for _, contrary := range []bool{false, true} {
		if contrary {
			libraryAcceptsP256 = func(c *P256Claim) bool { return c.Digest != good.Digest }
		}
		for _, claims := range [][]P256Claim{{good, forged, forged}, slices.Repeat([]P256Claim{good}, sampleSignatures)} {
			disagreed.Store(false)
			valid := make([]bool, len(claims))
			new(P256Verifier).Verify(claims, valid)
			for i := range claims {
				if valid[i] != (claims[i].Digest == good.Digest != contrary) || VerifiersDisagreed() != contrary {
					t.Fatalf("contrary: %t; verdict %d of %d is %t, and the alarm is %t", contrary, i, len(claims), valid[i], VerifiersDisagreed())
				}
			}
		}
	}
}
