package money_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/hdevalence/ed25519consensus"

	"kestrel.example/kestrel/money"
)

// smallOrderPoints are the eight points of small order, and then the six
// encodings of them that are not canonical: the cases on which ZIP-215 rules.
var smallOrderPoints = []string{
	"0100000000000000000000000000000000000000000000000000000000000000",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"0000000000000000000000000000000000000000000000000000000000000080",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",

	"0100000000000000000000000000000000000000000000000000000000000080",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
}

var message = money.ID{1, 2, 3}

// edgeCases are the 196 signatures with s = 0 and a key and R of small order. All are valid.
func edgeCases() (cases []money.Signature) {
	for _, a := range smallOrderPoints {
		for _, r := range smallOrderPoints {
			var s money.Signature
			hex.Decode(s.Key[:], []byte(a))
			hex.Decode(s.Bytes[:], []byte(r))
			cases = append(cases, s)
		}
	}
	return cases
}

// forgeries are invalid, each for another reason.
func forgeries() []money.Signature {
	good := alice.Sign(message)
	otherKey, offCurveKey, offCurveR, unreduced, smallOrder := good, good, good, good, edgeCases()[15]
	otherKey.Key = bob.Public()
	offCurveKey.Key = money.PublicKey{2}
	copy(offCurveR.Bytes[:], offCurveKey.Key[:])
	smallOrder.Bytes[32] = 1

	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := unreduced.Bytes[32:]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return []money.Signature{alice.Sign(money.ID{4}), otherKey, offCurveKey, offCurveR, unreduced, smallOrder}
}

// verdict returns whether s is valid, after seeing that it is the same alone,
// in a batch and in a second implementation, and that it harms no neighbour.
func verdict(t *testing.T, s money.Signature) bool {
	t.Helper()
	var v money.Verifier
	v.Add(message, []money.Signature{bob.Sign(message)})
	v.Add(message, []money.Signature{carol.Sign(message), s})
	v.Add(message, []money.Signature{alice.Sign(message)})
	alone, second, batch := s.Verify(message), ed25519consensus.Verify(s.Key[:], message[:], s.Bytes[:]), v.Verify()
	if alone != second || !slices.Equal(batch, []bool{true, alone, true}) {
		t.Fatalf("%x: %v alone, %v in ed25519consensus, %v between two good payments", s, alone, second, batch)
	}
	return alone
}

func TestVerifiersAgreeOnTheEdgeCases(t *testing.T) {
	refusedByRFC := 0
	for _, s := range edgeCases() {
		if !verdict(t, s) {
			t.Errorf("%x is refused", s)
		}
		if !ed25519.Verify(s.Key[:], message[:], s.Bytes[:]) {
			refusedByRFC++
		}
	}
	if refusedByRFC == 0 {
		t.Error("none of these cases tells ZIP-215 from the standard library's rules")
	}
	for i, s := range forgeries() {
		if verdict(t, s) {
			t.Errorf("forgery %d is accepted", i)
		}
	}
}

// The library changes its method at about 95 signatures, and again if one is bad.
func TestLargeBatchesBlameOnlyTheForgery(t *testing.T) {
	var v money.Verifier // reused, as a validator's is
	for i, s := range append(forgeries(), alice.Sign(message)) {
		batch := slices.Insert(edgeCases(), 20*i, s)
		want := slices.Repeat([]bool{true}, len(batch))
		want[20*i] = s.Verify(message)
		for j := range batch {
			v.Add(message, batch[j:j+1])
		}
		if got := v.Verify(); !slices.Equal(got, want) {
			t.Errorf("case %d: got %v", i, got)
		}
	}
}

func TestSigningMatchesTheStandardLibrary(t *testing.T) {
	seed, got := alice.Seed(), alice.Sign(message)
	if want := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), message[:]); !slices.Equal(got.Bytes[:], want) {
		t.Errorf("got %x, want %x", got.Bytes, want)
	}
}

func FuzzVerifiersAgree(f *testing.F) {
	for _, s := range append(forgeries(), alice.Sign(message), edgeCases()[30], edgeCases()[195]) {
		f.Add(s.Key[:], s.Bytes[:])
	}
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		var s money.Signature
		copy(s.Key[:], key)
		copy(s.Bytes[:], signature)
		verdict(t, s)
	})
}

func BenchmarkSign(b *testing.B) {
	for b.Loop() {
		alice.Sign(message)
	}
}

// BenchmarkVerify reports the time for each signature.
func BenchmarkVerify(b *testing.B) {
	for _, size := range []int{1, 16, 64, 256, 1024} {
		signatures := make([]money.Signature, size)
		for i := range signatures {
			signatures[i] = money.GenerateKey().Sign(message)
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var v money.Verifier
			for i := 0; i < b.N; i += size {
				v.Add(message, signatures)
				v.Verify()
			}
		})
	}
}
