package verify

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/money"
)

// oddSigners are points of small order, some in a second encoding. Under ZIP-215, any two of them and an s of zero sign anything.
var oddSigners = []money.PublicKey{{1}, {0: 1, 31: 0x80}, {31: 0x80}, nearP(0xec, 0x7f), nearP(0xec, 0xff), nearP(0xed, 0x7f), nearP(0xee, 0xff)}

func nearP(first, last byte) money.PublicKey {
	key := money.PublicKey(slices.Repeat([]byte{0xff}, 32))
	key[0], key[31] = first, last
	return key
}

// fixedPayments returns the same bytes in every release. Their bodies and coins have many lengths, on both sides of
// the hash's blocks. Forgeries come only in the last quarter, so that equations judge the rest.
func fixedPayments(n int) (raws [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	owner := func(signer money.PublicKey) money.Owner {
		keys := make([]money.PublicKey, 1+random.IntN(money.MaxOwnerKeys)*(random.IntN(4)/3))
		for i := range keys {
			source.Read(keys[i][:])
		}
		keys[0] = signer
		o, _ := money.NewOwner(1, keys...)
		return o
	}
	for i := range n {
		p := &money.Payment{Network: network, Expiry: random.Int64(), Nonce: random.Uint64()}
		inputs, outputs := 1+random.IntN(1<<random.IntN(6)), 1+random.IntN(1<<random.IntN(5))
		signer := alice.Public()
		if random.IntN(8) == 0 {
			signer = oddSigners[random.IntN(len(oddSigners))]
		}
		for j := range inputs {
			p.Inputs = append(p.Inputs, money.Coin{Index: uint16(j), Output: money.Output{KeyVersion: uint8(random.IntN(400) / 133), Value: uint64(outputs) << 40, Owner: owner(signer)}})
			source.Read(p.Inputs[j].Payment[:])
		}
		for range outputs {
			p.Outputs = append(p.Outputs, money.Output{KeyVersion: uint8(random.IntN(3)), Value: uint64(inputs) << 40, Owner: owner(bob.Public())})
		}
		if random.IntN(30) == 0 {
			p.Inputs[inputs-1] = p.Inputs[random.IntN(inputs)]
		}
		if signer == alice.Public() {
			p.Sign(alice)
		} else {
			p.Signatures = []money.Signature{{Key: signer}}
			copy(p.Signatures[0].Bytes[:], oddSigners[random.IntN(len(oddSigners))][:])
		}
		raw := p.Encode()
		switch spoil := random.IntN(16); {
		case spoil == 0:
			raw = raw[:random.IntN(len(raw))]
		case i < n*3/4:
		case spoil < 3:
			raw[random.IntN(len(raw))] ^= 1 << random.IntN(8)
		case spoil < 6:
			raw[len(raw)-1-random.IntN(64)] ^= 1 << random.IntN(8)
		}
		raws = append(raws, raw)
	}
	return raws
}

// The digest was made by bccdaaf2, which had neither lanes of hashes nor an equation. It covers each
// payment's id, reason and verdict, and the tags and hashes that are stored. So it may never change.
func TestPaymentsGetWhatTheFirstReleaseGaveThem(t *testing.T) {
	const want = "2504 good, 184 forged, 02ceee64cdbdaf4f 7794b1ab3fcb109f 6cd8ad34976771bf"
	first, _ := coinkey.Generate(rand.NewChaCha8([32]byte{1}))
	keys, err := coinkey.Parse(fmt.Appendf(first.Marshal(), "%064x\n%064x\n", 1, 2))
	if err != nil {
		t.Fatal(err)
	}
	raws := fixedPayments(3000)
	for _, together := range []int{7, 150, len(raws)} {
		c, ids, verdicts, stored := NewChecker(network, issuer.Owner(), keys), sha256.New(), sha256.New(), sha256.New()
		good, forged := 0, 0
		for some := range slices.Chunk(raws, together) {
			c.AddAll(some, func(_ int, r *Reduced) bool {
				fmt.Fprintf(ids, "%x %v,", r.ID[:], money.ReasonOf(r.Err))
				return true
			})
			swaps, passed := c.Verify(len(raws))
			for _, verdict := range passed {
				fmt.Fprint(verdicts, verdict)
			}
			for _, s := range swaps {
				stored.Write(s.Tag[:])
				for _, h := range slices.Concat(s.Inputs, s.Outputs) {
					stored.Write(h[:])
				}
			}
			good, forged = good+len(swaps), forged+len(passed)-len(swaps)
		}
		if got := fmt.Sprintf("%d good, %d forged, %.8x %.8x %.8x", good, forged, ids.Sum(nil), verdicts.Sum(nil), stored.Sum(nil)); got != want || money.VerifiersDisagreed() {
			t.Errorf("%d at a time: %s, want %s", together, got, want)
		}
	}
}
