package money

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// zip215 is the one set of rules under which a signature is valid in a batch
// exactly when it is valid alone.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// A Signature is one key's consent to a payment.
type Signature struct {
	Key   PublicKey
	Bytes [ed25519.SignatureSize]byte
}

// Verify reports whether s signs id. A [Verifier] takes under half as long.
func (s *Signature) Verify(id ID) bool {
	return ed25519.VerifyWithOptions(s.Key[:], id[:], s.Bytes[:], zip215)
}

// A Verifier checks the signatures of many payments at once. Its zero value is
// ready for use, by one goroutine at a time.
//
// It accepts exactly what [Signature.Verify] accepts. It draws secret random
// coefficients from the operating system, but they decide no result: a good
// signature passes under all of them, and a bad one under one in 2^128.
type Verifier struct {
	batch     ed25519.BatchVerifier
	paymentOf []int // for each signature, the position of its payment
	valid     []bool
	added     int

	// The library's arguments escape. Copying them here saves an allocation each.
	id        ID
	signature Signature
}

// Add queues the signatures of one payment, and does not keep the slice.
func (v *Verifier) Add(id ID, signatures []Signature) {
	v.batch.ForceNoPublicKeyExpansion() // a key is seldom seen twice, so tables for it don't pay
	v.id = id
	for _, v.signature = range signatures {
		v.batch.AddWithOptions(v.signature.Key[:], v.id[:], v.signature.Bytes[:], zip215)
		v.paymentOf = append(v.paymentOf, v.added)
	}
	v.added++
}

// Len returns the number of signatures queued.
func (v *Verifier) Len() int { return len(v.paymentOf) }

// Verify reports for each payment, in the order added, whether all of its
// signatures are good, and empties the queue. The next Verify overwrites the
// result. One bad signature makes the call about three times as slow.
func (v *Verifier) Verify() []bool {
	v.valid = v.valid[:0]
	for range v.added {
		v.valid = append(v.valid, true)
	}
	_, each := v.batch.Verify(nil)
	for i, good := range each {
		if !good {
			v.valid[v.paymentOf[i]] = false
		}
	}
	v.batch.Reset()
	v.paymentOf, v.added = v.paymentOf[:0], 0
	return v.valid
}
