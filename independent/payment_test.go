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
