package money_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"kestrel.example/kestrel/money"
)

func FuzzDecode(f *testing.F) {
	for _, r := range slices.Concat(rules, rules3) {
		if raw := r.payment().Encode(); len(raw) < 2000 {
			f.Add(raw)
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		p := mint() // so that Decode has leftovers to overwrite
		ref, err := p.Decode(raw)
		if err != nil {
			if money.ReasonOf(err) == 0 {
				t.Fatalf("%v gives no reason", err)
			}
			return
		}
		if !bytes.Equal(p.Encode(), raw) || p.Ref() != ref {
			t.Fatal("one payment has two encodings")
		}
		if p.Check(network, issuer) == nil && created(p).Sign() != 0 {
			t.Fatalf("a valid payment makes %v out of nothing", created(p))
		}
	})
}

// created returns the value that a payment adds beyond what it states.
func created(p *money.Payment) *big.Int {
	sum := new(big.Int)
	add := func(sign int64, value uint64) {
		sum.Add(sum, new(big.Int).Mul(big.NewInt(sign), new(big.Int).SetUint64(value)))
	}
	for _, c := range p.Inputs {
		add(-1, c.Value)
	}
	for _, o := range p.Outputs {
		add(1, o.Value)
	}
	add(map[money.Kind]int64{money.Mint: -1, money.Redeem: 1}[p.Kind], p.Amount)
	return sum
}

func FuzzDecodeCoin(f *testing.F) {
	f.Add(mint().Inputs[0].Append(nil))
	f.Add(transfer().Inputs[0].Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if c, err := money.DecodeCoin(raw); err == nil && !bytes.Equal(c.Append(nil), raw) {
			t.Fatal("one coin has two encodings")
		}
	})
}

func FuzzParseAddress(f *testing.F) {
	f.Add(alice.Owner().String())
	f.Add(issuer.String())
	f.Fuzz(func(t *testing.T, address string) {
		if owner, err := money.ParseAddress(address); err == nil {
			if same, err := money.NewOwner(owner.Threshold(), owner.Keys()...); err != nil || same.String() != address {
				t.Fatalf("%s is not the address of its own keys: %v", address, err)
			}
		}
	})
}
