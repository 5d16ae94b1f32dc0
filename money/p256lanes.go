package money

import "kestrel.example/kestrel/internal/crypto/p256x8"

// A P256Claim says that a compressed Key has made a Signature of a message whose SHA-256 is Digest.
type P256Claim = p256x8.Claim

// A P256Verifier checks many P-256 signatures at once. Its zero value is ready for use, by one goroutine at a time.
//
// Where it uses the vector unit, the standard library checks a sample of them again, and also the first of each call that fails.
type P256Verifier struct {
	lanes   p256x8.Verifier // first, so that it is aligned
	checked uint
}

// libraryAcceptsP256 is a variable so that a test can make it disagree.
var libraryAcceptsP256 = (*P256Claim).Valid

// Verify writes each claim's verdict to the same place in valid, and leaves a [Hint] in those that are true if it can.
func (v *P256Verifier) Verify(claims []P256Claim, valid []bool) {
	if p256x8.Supported() && !VerifiersDisagreed() {
		if v.inLanes(claims, valid); !VerifiersDisagreed() {
			return
		}
	}
	for i := range claims {
		valid[i] = libraryAcceptsP256(&claims[i])
	}
}

func (v *P256Verifier) inLanes(claims []P256Claim, valid []bool) {
	v.lanes.Verify(claims, valid)
	failures := 0
	for i, good := range valid[:len(claims)] {
		if v.checked++; !good {
			failures++
		}
		if wantsSecondOpinion(v.checked, failures, good) && good != libraryAcceptsP256(&claims[i]) {
			v.lanes.SelfTest() // a broken machine does stop
			disagreed.Store(true)
		}
	}
	if failures > 1 {
		v.lanes.SelfTest() // the library has borne out only the first
	}
}
