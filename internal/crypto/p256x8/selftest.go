package p256x8

import (
	"bytes"
	"encoding/hex"
	"hash/crc32"
	"unsafe"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

// selfTestCalls is how often a verifier tests its lanes, beginning with their first use. That costs 0.2%.
const selfTestCalls = 1024

// known is a key, and its signature of the digest whose every byte is the letter k. OpenSSL made both.
var known, _ = hex.DecodeString("0213d4374c0784ea8fb8bf0b7731cf7cc0b8f4c3808417e1cf9cd7a38e17964638" +
	"12b772dcf9d3f530fd7267e275b5e131ca8d199931f07556316b0f329a5506a1" +
	"0eee627d5cd3fe51796e2b75c1208d726908fe30cba3f2d5ba07f7ece8635cac")

// SelfTest gives each lane a good signature and a forged one, and stops the process if one is misjudged. The lanes must be [Supported].
func (v *Verifier) SelfTest() {
	for _, good := range []mask{0x55, 0xaa} {
		passed, undecided := v.verify(knownClaims(good))
		stopUnless(passed == good && undecided == 0)
	}
}

// selfTestEquations is how often an equation is tested, beginning with its first use.
const selfTestEquations = 256

// testEquation stops the process unless true claims hold, and one forgery spoils them.
func (v *Verifier) testEquation() {
	claims := knownClaims(allLanes)
	v.verify(claims)
	for _, forged := range []byte{0, 1} {
		claims[v.equation.uses/selfTestEquations%Lanes].Digest[0] ^= forged
		v.groups = loadAll(v.groups, claims)
		stopUnless(v.equation.holds(v.groups) == (forged == 0))
	}
}

// knownClaims returns a claim for each lane, which is true in some and forged in the others.
func knownClaims(good mask) []Claim {
	claims := make([]Claim, Lanes)
	for lane := range claims {
		claims[lane] = Claim{Key: [33]byte(known), Signature: [64]byte(known[33:]), Digest: [32]byte(bytes.Repeat([]byte{'k'}, 32))}
		claims[lane].Digest[lane] ^= byte(^good >> lane & 1)
	}
	return claims
}

func (t *baseTable) freshSum() uint32 {
	return crc32.ChecksumIEEE(unsafe.Slice((*byte)(unsafe.Pointer(t)), unsafe.Offsetof(t.sum)))
}

func (t *baseTable) check() { stopUnless(t.sum == t.freshSum()) }

func stopUnless(sound bool) {
	if !sound {
		panic(ed25519x8.ErrFaulty)
	}
}
