package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"slices"
	"testing"
)

func TestEncodingMatchesATestVector(t *testing.T) {
	vectors, err := os.ReadFile("../docs/test-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	key := func(b byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{b}, 32)) }
	payer, payee := newOwner(1, key(1)), newOwner(1, key(2))
	network := [32]byte{0xc0, 0x1d}
	const most = 1<<56 - 1
	largest := draft{
		expiry: 1_800_000_000, nonce: 1<<64 - 2,
		inputs:  []coin{{output{0, most, payer}, [32]byte{9}, CoinRef{Index: 258}}},
		outputs: []output{{3, most, payee}},
	}.sign(network[:])
	for name, text := range map[string]string{
		"payment": hex.EncodeToString(largest.bytes),
		"id":      hex.EncodeToString(largest.id[:]),
		"address": payer.address,
		"issuer":  newOwner(2, key(11), key(12), key(13)).address,
	} {
		if !bytes.Contains(vectors, []byte(`"`+text+`"`)) {
			t.Errorf("the %s %s is not among the test vectors", name, text)
		}
	}
}

func TestFormat3MatchesATestVector(t *testing.T) {
	vectors, err := os.ReadFile("../docs/test-vectors-3.json")
	key := func(b byte) *owner { return newOwner(1, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{b}, 32))) }
	share := output{0, 20, key(2)}
	five := draft{
		expiry: 1_800_000_000, nonce: 5, secret: []byte{0x5e, 15: 0xc2}, outputs: []output{share, share, share, share, share},
		inputs: []coin{{output{0, 70, key(1)}, [32]byte{9}, CoinRef{}}, {output{0, 30, key(1)}, [32]byte{9}, CoinRef{Index: 1}}},
	}.sign([]byte{0xc0, 0x1d, 31: 0})
	if !bytes.Contains(vectors, []byte(`"`+hex.EncodeToString(five.bytes)+`"`)) {
		t.Errorf("%x is not among the test vectors (%v)", five.bytes, err)
	}
}

func TestOrdersAndExcerptsMatchTheTestVectors(t *testing.T) {
	vectors, err := os.ReadFile("../docs/test-vectors-3.json")
	key := func(b byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{b}, 32)) }
	network, secret := []byte{0xc0, 0x1d, 31: 0}, []byte{0x5e, 15: 0xc2}
	first, next := newOwner(2, key(11), key(12), key(13)), newOwner(2, key(21), key(22), key(23))
	change := draft{
		expiry: 1_800_000_000, kind: kindSuccession, secret: secret, others: []ed25519.PrivateKey{key(21), key(22)},
		inputs: []coin{{output{0, 0, first}, hash("genesis", network), CoinRef{}}}, outputs: []output{{0, 0, next}},
	}
	changed := change.sign(network)
	mint := draft{
		expiry: 1_800_000_000, kind: kindMint, amount: 50, secret: secret, lineage: change.lineageAfter(changed),
		inputs: []coin{{change.outputs[0], changed.id, CoinRef{}}}, outputs: []output{{0, 0, next}, {0, 50, newOwner(1, key(2))}},
	}
	for name, b := range map[string][]byte{"succession": changed.bytes, "mint": mint.sign(network).bytes, "excerpt": mint.excerpt(1)} {
		if !bytes.Contains(vectors, []byte(`"`+hex.EncodeToString(b)+`"`)) {
			t.Errorf("the %s %x is not among the test vectors (%v)", name, b, err)
		}
	}
}

func TestCheapSignaturesAreGood(t *testing.T) {
	for i := range 50 {
		id := hash("id", u16(i))
		if key := ed25519.NewKeyFromSeed(id[:]); !ed25519.Verify(publicKey(key), id[:], signCheaply(key, id[:])) {
			t.Fatalf("the signature of %x is bad", id)
		}
	}
}

func TestAResponseInProtobufIsRead(t *testing.T) {
	response := []byte{0x0a, 3, 0x80, 1, 0, 0x12, 3, 100, 0xc8, 1, 0x18, 2}
	numbers, reasons, err := decodeProtobuf(response)
	if err != nil || !slices.Equal(numbers, []uint64{128, 0}) || !slices.Equal(reasons, []string{settled, inputAbsent}) {
		t.Errorf("read %v, %v, %v", numbers, reasons, err)
	}
	if _, _, err := decodeProtobuf(response[:8]); err == nil {
		t.Error("a response that was cut short was read")
	}
}
