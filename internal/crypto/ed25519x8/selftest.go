package ed25519x8

import (
	"encoding/hex"
	"errors"
	"hash/crc32"
	"unsafe"
)

// ErrFaulty is what the process stops with when the self-test or a checksum fails. No input can bring that about.
var ErrFaulty = errors.New("the vector unit has judged a signature wrongly: check this machine's processor and RAM, and meanwhile run with GODEBUG=cpu.avx512dq=off")

// selfTestCalls is how often a verifier tests itself, beginning with its first call. That costs 0.2%.
const selfTestCalls = 1024

// known is the signature of 32 zero bytes by the key whose seed is 32 zero bytes.
var known, _ = hex.DecodeString("3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29" +
	"3da1ebdfa96edd181dbe3659d1c051c431f056a5ad6a97a60d5cca1046043878" +
	"3546461e31285fc59f91c7072642745061e2451d5ff33bccd8c3c74dabcaf60a")

// SelfTest gives each lane a good signature and a forged one, and stops the process if one is misjudged.
// Honest traffic has no forgeries, so nothing else would show a lane that passes everything.
func (v *Verifier) SelfTest() {
	for _, good := range []mask{0x55, 0xaa} {
		stopUnless(v.verify(knownClaims(good)) == good)
	}
}

// selfTestEquations is how often an [Equation] tests itself, beginning with its first use. That costs under 0.4%.
const selfTestEquations = 256

// selfTest stops the process unless true claims hold, and one forgery spoils them. The equation must be empty.
func (e *Equation) selfTest() {
	for _, good := range []mask{allLanes, allLanes &^ (1 << (e.uses / selfTestEquations % Lanes))} {
		e.add(knownClaims(good))
		stopUnless(e.Holds() == (good == allLanes))
	}
}

// knownClaims returns a claim for each lane, which is true in some and forged in the others.
func knownClaims(good mask) []Claim {
	claims := make([]Claim, Lanes)
	for lane := range claims {
		claims[lane] = Claim{Key: [32]byte(known), Signature: [64]byte(known[32:])}
		claims[lane].Message[lane] = byte(^good >> lane & 1)
	}
	return claims
}

func (t *baseTable) freshSum() uint32 {
	return crc32.ChecksumIEEE(unsafe.Slice((*byte)(unsafe.Pointer(&t.rows)), unsafe.Sizeof(t.rows)))
}

func (t *baseTable) check() { stopUnless(t.sum == t.freshSum()) }

func stopUnless(sound bool) {
	if !sound {
		panic(ErrFaulty)
	}
}
