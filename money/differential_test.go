package money_test

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/money"
)

var recipeCount = flag.Int("recipes", 4000, "how many signatures TestAVerifierAgreesWithTheLibrary tries")

// Random bytes are never a valid signature, and a fuzzer cannot solve for one. So these tests read their
// input as recipes: each says how to make a valid signature, however odd, and then how to spoil it, if at all.
type recipe struct {
	key, nonce    [3]byte // see oddPoint
	spoil, detail byte
}

const recipeBytes = 8

// A signedID is a signature, with the message that it is said to sign.
type signedID struct {
	money.Signature
	id money.ID
}

func (c signedID) String() string {
	return hex.EncodeToString(slices.Concat(c.Key[:], c.Bytes[:], c.id[:]))
}

var (
	groupOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	fieldOrder    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	torsionBytes, _ = hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, _      = new(edwards25519.Point).SetBytes(torsionBytes) // of order eight
)

// addTo adds to a little-endian number of 32 bytes, modulo 2^256.
func addTo(number []byte, n *big.Int) {
	slices.Reverse(number)
	sum := new(big.Int).Add(new(big.Int).SetBytes(number), n)
	slices.Reverse(sum.Mod(sum, new(big.Int).Lsh(big.NewInt(1), 256)).FillBytes(number))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	return s
}

// oddPoint lets three bytes choose a point's secret, its part of small order, and its encoding.
func oddPoint(choice [3]byte, salt []byte) (*edwards25519.Scalar, []byte) {
	secret := hashToScalar(choice[:], salt)
	if kind, power := choice[0]%8, choice[0]/8*8; kind < 3 { // 0, a power of two, or its negative
		var number [64]byte
		number[power/8] = min(kind, 1)
		if secret.SetUniformBytes(number[:]); kind == 2 {
			secret.Negate(secret)
		}
	}
	p := new(edwards25519.Point).ScalarBaseMult(secret)
	for range choice[1] % 8 {
		p.Add(p, torsion)
	}
	encoded := p.Bytes()
	if secret.Equal(edwards25519.NewScalar()) == 1 { // either sign will do, and a small y has a second form
		if encoded[31] &= 0x7f; choice[2]&1 == 1 && bytes.Equal(encoded[1:], make([]byte, 31)) {
			addTo(encoded, fieldOrder)
		}
		encoded[31] |= choice[2] & 0x80
	}
	return secret, encoded
}

// make returns a signature, and whether it was left valid. Some ways to spoil it
// would go unnoticed if lanes were mixed up, or if errors in one batch could cancel.
func (r recipe) make(before *signedID) (_ signedID, intact bool) {
	var c signedID
	copy(c.id[:], hashToScalar(before.Bytes[:], []byte{r.detail}).Bytes())
	secret, key := oddPoint(r.key, c.id[:16])
	nonce, commitment := oddPoint(r.nonce, c.id[16:])
	response := nonce.MultiplyAdd(hashToScalar(commitment, key, c.id[:]), secret, nonce).Bytes()
	switch r.spoil % 16 {
	case 0, 1, 2, 3:
		[][]byte{key, commitment, response, c.id[:]}[r.spoil%4][r.detail/8] ^= 1 << (r.detail % 8)
	case 4:
		addTo(response, new(big.Int).Mul(groupOrder, big.NewInt(int64(r.detail%15+1))))
	case 5:
		key, commitment = commitment, key
	case 6:
		copy([][]byte{key, commitment, response, c.id[:]}[r.detail%4], [][]byte{before.Key[:], before.Bytes[:32], before.Bytes[32:], before.id[:]}[r.detail%4])
	case 7:
		addTo(response, big.NewInt(int64(r.detail%2)*2-1))
	default:
		intact = true
	}
	c.Key, c.Bytes = money.PublicKey(key), [64]byte(slices.Concat(commitment, response))
	return c, intact
}

// follow makes the signatures of some recipes.
func follow(t *testing.T, recipes []byte, first signedID) []signedID {
	batch := []signedID{first}
	for ; len(recipes) >= recipeBytes; recipes = recipes[recipeBytes:] {
		c, intact := recipe{[3]byte(recipes), [3]byte(recipes[3:]), recipes[6], recipes[7]}.make(&batch[len(batch)-1])
		if intact && !c.Verify(c.id) {
			t.Fatalf("the library refuses %v, which was made to be valid", c)
		}
		batch = append(batch, c)
	}
	return batch
}

// compare returns how many of a batch are valid.
func compare(t *testing.T, v *money.Verifier, batch []signedID) (valid int) {
	t.Helper()
	for _, c := range batch {
		v.Add(c.id, []money.Signature{c.Signature})
	}
	verdicts := v.Verify()
	for i, c := range batch {
		if verdicts[i] != c.Verify(c.id) {
			t.Fatalf("signature %d of %d, %v: the verifier says %t, and the library does not", i, len(batch), c, verdicts[i])
		} else if verdicts[i] {
			valid++
		}
	}
	if money.VerifiersDisagreed() {
		t.Fatalf("the verdicts are right only because the library took over: %v", batch)
	}
	return valid
}

func TestAVerifierAgreesWithTheLibrary(t *testing.T) {
	n := seed.Next()
	t.Logf("%s=%d", seed.Variable, n)
	random := rand.New(rand.NewPCG(n, 0))
	var v money.Verifier
	tried, valid := 0, 0
	for tried < *recipeCount {
		recipes := make([]byte, random.IntN(1<<random.IntN(9))*recipeBytes)
		for i := range recipes {
			recipes[i] = byte(random.Uint32())
		}
		id := money.ID(hashToScalar(recipes).Bytes())
		batch := follow(t, recipes, signedID{money.KeyFromSeed(money.Seed(id)).Sign(id), id})
		tried, valid = tried+len(batch), valid+compare(t, &v, batch)
	}
	if t.Logf("%d of %d were valid", valid, tried); valid < tried/4 || valid > tried*3/4 {
		t.Error("the test needs plenty of both verdicts")
	}
}

func TestAVerifierHeedsEveryBit(t *testing.T) {
	good := signedID{alice.Sign(message), message}
	var batch []signedID
	for bit := range 8 * 128 {
		c := good
		[][]byte{c.Key[:], c.Bytes[:32], c.Bytes[32:], c.id[:]}[bit/256][bit%256/8] ^= 1 << (bit % 8)
		batch = append(batch, c, good, good) // three at a time, so that forgeries visit every lane
	}
	if valid := compare(t, new(money.Verifier), batch); valid != len(batch)*2/3 {
		t.Errorf("%d of %d are valid", valid, len(batch))
	}
}

// The first signature of each batch is the fuzzer's own bytes.
func FuzzAVerifierAgreesWithTheLibrary(f *testing.F) {
	good := alice.Sign(message)
	f.Add(slices.Concat(good.Key[:], good.Bytes[:], message[:]), []byte{})
	for spoil := range byte(9) {
		f.Add([]byte{}, slices.Repeat([]byte{0, spoil, 0x81, 7, 1, 0, spoil, 255, 7, 0, 0, 0, 2, 1, spoil, 0}, int(spoil)+1))
	}
	var v money.Verifier
	f.Fuzz(func(t *testing.T, raw, recipes []byte) {
		raw = slices.Concat(raw, make([]byte, 128))
		first := signedID{money.Signature{Key: money.PublicKey(raw), Bytes: [64]byte(raw[32:])}, money.ID(raw[96:])}
		compare(t, &v, follow(t, recipes[:min(len(recipes), 17*recipeBytes)], first))
	})
}

// A fresh verifier tries one equation for so many signatures. The fuzzer's bytes are hidden among good ones.
func FuzzAnEquationAgreesWithTheLibrary(f *testing.F) {
	good := signedID{alice.Sign(message), message}
	f.Add(slices.Concat(good.Key[:], good.Bytes[:], message[:]), []byte{}, uint8(0))
	for spoil := range byte(9) {
		f.Add([]byte{}, []byte{0, 3, 0x81, 7, 1, 0, 8, 255, 7, 0, 0, 0, 2, 1, spoil, 0}, 16*spoil)
	}
	f.Fuzz(func(t *testing.T, raw, recipes []byte, place uint8) {
		raw = slices.Concat(raw, make([]byte, 128))
		first := signedID{money.Signature{Key: money.PublicKey(raw), Bytes: [64]byte(raw[32:])}, money.ID(raw[96:])}
		odd := follow(t, recipes[:min(len(recipes), 9*recipeBytes)], first)
		var v money.Verifier
		batch := slices.Insert(slices.Repeat([]signedID{good}, 255), int(place), odd...)
		for _, c := range batch {
			v.Add(c.id, []money.Signature{c.Signature})
		}
		for i, valid := range v.Verify() {
			if c := batch[i]; valid != (c == good || c.Verify(c.id)) || money.VerifiersDisagreed() {
				t.Fatalf("signature %d, %v: the verifier says %t", i, c, valid)
			}
		}
	})
}
