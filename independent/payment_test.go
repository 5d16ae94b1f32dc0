package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"os"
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
