package verify

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"

	"kestrel.example/kestrel/money"
)

var (
	phoneKey, _    = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	phonePublic, _ = money.P256KeyOf(phoneKey.Public())
	phone, _       = money.P256Condition(money.Secret{}, phonePublic)
)

func purchase3(nonce int) *money.Payment {
	p := purchase(nonce, alice)
	p.Format = money.Format3
	p.Sign(alice)
	return p
}

func byPhone(nonce int) *money.Payment {
	p := purchase3(nonce)
	p.Inputs[0].Owner, p.Inputs[1].Owner, p.Signatures = phone.Owner(), phone.Owner(), nil
	id := p.ID()
	signature, _ := money.SignP256(phoneKey, id[:])
	p.AddConsent(money.Consent{Condition: phone, Signature: signature})
	return p
}

// bobsMint follows a succession to Bob, to which the issuer's signature may not belong.
func bobsMint(forged bool) *money.Payment {
	p := &money.Payment{
		Format: money.Format3, Network: network, Kind: money.Succession,
		Inputs: []money.Coin{money.GenesisAuthority(network, issuer.Owner())}, Outputs: []money.Output{{Owner: bob.Owner()}},
	}
	if p.Sign(issuer, bob); forged {
		p.AddSignature(issuer.Sign(money.ID{}))
	}
	a, _ := p.Leaves(p.ID())
	p.Kind, p.Amount, p.Inputs[0], p.Lineage, p.Signatures = money.Mint, 9, a.Coin, a.Lineage, nil
	p.Outputs = append(p.Outputs, money.Output{Owner: bob.Owner(), Value: 9})
	p.Sign(bob)
	return p
}

func TestEveryKindOfSignatureInFormat3IsChecked(t *testing.T) {
	c := newChecker()
	for _, groupSize := range []int{1, 7, 1000} {
		var raws [][]byte
		var want []bool
		for i := range 20 {
			stolen := byPhone(i)
			stolen.Nonce++
			for _, p := range []*money.Payment{purchase(i, bob), byPhone(i), stolen, purchase3(i), forge(purchase3(i)), bobsMint(false), bobsMint(true)} {
				raws = append(raws, p.Encode())
			}
			want = append(want, true, true, false, true, false, true, false)
		}
		c.AddAll(raws, func(i int, _ *Reduced) bool { return i > 1 }) // so that places in the queue differ from those in raws
		if swaps, passed := c.Verify(groupSize); !slices.Equal(passed, want[2:]) || len(swaps) != 4*20-2 {
			t.Errorf("in groups of %d, %d passed: %v", groupSize, len(swaps), passed)
		}
	}
}

func BenchmarkFormats(b *testing.B) {
	for name, payment := range map[string]func(int) *money.Payment{"format1": func(n int) *money.Payment { return purchase(n, alice) }, "format3": purchase3, "p256": byPhone} {
		b.Run(name, func(b *testing.B) {
			c, raws := newChecker(), make([][]byte, 512)
			for i := range raws {
				raws[i] = payment(i).Encode()
			}
			b.ResetTimer()
			for i := 0; i < b.N; i += len(raws) {
				c.AddAll(raws, func(int, *Reduced) bool { return true })
				if swaps, _ := c.Verify(len(raws)); len(swaps) != len(raws) {
					b.Fatal("a good payment failed")
				}
			}
		})
	}
}
