package verify

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var (
	network            = money.Network{1}
	issuer, alice, bob = money.KeyFromSeed(money.Seed{1}), money.KeyFromSeed(money.Seed{2}), money.KeyFromSeed(money.Seed{3})
	keys, _            = coinkey.Generate(rand.Reader)
)

func newChecker() *Checker { return NewChecker(network, issuer.Owner(), keys) }

// purchase returns a payment of two inputs, the second of them other's, and two outputs.
func purchase(nonce int, other money.PrivateKey) *money.Payment {
	p := &money.Payment{
		Network: network, Expiry: 1000, Nonce: uint64(nonce),
		Inputs: []money.Coin{
			{Index: 0, Output: money.Output{Owner: alice.Owner(), Value: 6}},
			{Index: 1, Output: money.Output{Owner: other.Owner(), Value: 4}},
		},
		Outputs: []money.Output{{Owner: bob.Owner(), Value: 5}, {Owner: bob.Owner(), Value: 5}},
	}
	p.Sign(alice, other)
	return p
}

func forge(p *money.Payment) *money.Payment {
	p.AddSignature(alice.Sign(money.ID{}))
	return p
}

func swapOf(t *testing.T, p *money.Payment) protocol.Swap {
	t.Helper()
	c := newChecker()
	if id, err := c.Add(p.Encode(), nil); err != nil || id != p.ID() {
		t.Fatalf("got %v, %v", id, err)
	}
	swaps, _ := c.Verify(1)
	return swaps[0]
}

func TestMintedCoinIsTheOneThatARedeemSpends(t *testing.T) {
	authority := money.GenesisAuthority(network, issuer.Owner())
	mint := &money.Payment{
		Network: network, Expiry: 7, Kind: money.Mint, Amount: 50,
		Inputs: []money.Coin{authority}, Outputs: []money.Output{authority.Output, {Owner: alice.Owner(), Value: 50}},
	}
	redeem := &money.Payment{Network: network, Kind: money.Redeem, Amount: 50, Inputs: []money.Coin{mint.Coin(mint.Sign(issuer), 1)}}
	redeem.Sign(issuer, alice)

	minted, redeemed := swapOf(t, mint), swapOf(t, redeem)
	if minted.Outputs[1] != redeemed.Inputs[0] || minted.Outputs[0] == minted.Inputs[0] {
		t.Errorf("the hashes do not chain: %x, %x", minted, redeemed)
	}
	if !bytes.Equal(minted.Order, mint.Encode()) || !bytes.Equal(redeemed.Order, redeem.Encode()) {
		t.Errorf("the orders are wrong: %v, %v", minted, redeemed)
	}
	if asked := newChecker().Question(mint.Ref()); asked != minted.Ref || asked.Expiry != 7 {
		t.Errorf("a question about %v is about %v", minted.Ref, asked)
	}
}

func TestFateDoesNotDependOnNeighboursOrGrouping(t *testing.T) {
	c := newChecker()
	var wantSwaps, keptSwaps []protocol.Swap
	for round, groupSize := range []int{1, 2, 5, 4096} {
		var wantPassed []bool
		for i := range 24 {
			p := purchase(100*round+i, bob)
			if i%7 == round {
				forge(p)
			}
			wanted := i%5 != 3
			if _, err := c.Add(p.Encode(), func(*protocol.Swap) bool { return wanted }); (err == ErrUnwanted) == wanted {
				t.Fatalf("payment %d: %v", i, err)
			}
			if _, err := c.Add(p.Encode()[1:], nil); err == nil {
				t.Fatal("junk was queued")
			}
			if wanted {
				wantPassed = append(wantPassed, i%7 != round)
			}
			if wanted && i%7 != round {
				wantSwaps = append(wantSwaps, swapOf(t, p))
			}
			if i%5 == 4 { // parts of a batch may have different sizes of group
				c.Begin([]int{groupSize, 64, 1}[i%3])
			}
		}
		swaps, passed := c.Verify(groupSize)
		if keptSwaps = append(keptSwaps, swaps...); !slices.Equal(passed, wantPassed) {
			t.Errorf("in groups of %d: passed %v, want %v", groupSize, passed, wantPassed)
		}
	}
	if !reflect.DeepEqual(keptSwaps, wantSwaps) {
		t.Error("the swaps differ from those of the same payments checked alone")
	}
}

func TestEverySignatureOfAPaymentIsChecked(t *testing.T) {
	for _, groupSize := range []int{1, 64} {
		for i, forged := range []money.PrivateKey{alice, bob} {
			c, p := newChecker(), purchase(0, bob)
			p.AddSignature(forged.Sign(money.ID{}))
			if _, err := c.Add(p.Encode(), nil); err != nil {
				t.Fatal(err)
			}
			if swaps, passed := c.Verify(groupSize); len(swaps) > 0 || passed[0] {
				t.Errorf("in groups of %d, a forgery of owner %d's signature passed", groupSize, i)
			}
		}
	}
}

func TestBrokenRulesAreNamedAndNothingIsQueued(t *testing.T) {
	for want, spoil := range map[money.Reason]func(*money.Payment){
		money.WrongNetwork:      func(p *money.Payment) { p.Network[0]++ },
		money.Unbalanced:        func(p *money.Payment) { p.Outputs[0].Value++ },
		money.RepeatedInput:     func(p *money.Payment) { p.Inputs[1], p.Outputs[0].Value = p.Inputs[0], 7 },
		money.UnknownKeyVersion: func(p *money.Payment) { p.Outputs[1].KeyVersion++ },
		money.MissingSignature:  func(p *money.Payment) { p.Inputs[1].Owner = bob.Owner() },
	} {
		c, p := newChecker(), purchase(0, alice)
		spoil(p)
		p.Sign(alice)
		_, err := c.Add(p.Encode(), nil)
		if swaps, _ := c.Verify(1); money.ReasonOf(err) != want || len(swaps) != 0 {
			t.Errorf("got %v and %d swaps, want %v", err, len(swaps), want)
		}
	}
}

// Whatever the bytes, a swap comes out only for a payment that package money
// accepts, and then its hashes hold no more than went in.
func FuzzOnlyValidPaymentsBecomeSwaps(f *testing.F) {
	f.Add(purchase(0, bob).Encode())
	f.Add(forge(purchase(0, bob)).Encode())
	c, hasher := newChecker(), keys.NewHasher()
	worth := func(hashes []protocol.Hash, extra uint64) protocol.Sum {
		sum := protocol.Sum{Lo: extra}
		for _, h := range hashes {
			sum = sum.Plus(hasher.Tally(h[:]).Value)
		}
		return sum
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		c.Add(raw, nil)
		swaps, _ := c.Verify(64)
		for _, s := range swaps {
			var p money.Payment
			_, err := p.Decode(raw)
			amounts := map[money.Kind]uint64{p.Kind: p.Amount}
			if err != nil || p.Verify(network, issuer.Owner()) != nil || s.Issuing() != (p.Kind != money.Transfer) ||
				worth(s.Inputs, amounts[money.Mint]) != worth(s.Outputs, amounts[money.Redeem]) {
				t.Fatalf("%x became %v", raw, s)
			}
		}
	})
}

func BenchmarkAllButSignatures(b *testing.B) {
	for _, together := range []int{1, runPayments} {
		c, raws := newChecker(), slices.Repeat([][]byte{purchase(0, alice).Encode()}, together)
		b.Run(fmt.Sprint(together), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; i < b.N; i += together {
				c.AddAll(raws, func(int, *Reduced) bool { return false })
			}
		})
	}
}

func BenchmarkGroupSizes(b *testing.B) {
	const n = 8192
	for _, bad := range []int{0, 1, 8, 80, n} {
		var payments [][]byte
		for i := range n {
			p := purchase(i, alice)
			if bad > 0 && i%(n/bad) == 0 {
				forge(p)
			}
			payments = append(payments, p.Encode())
		}
		for _, groupSize := range []int{1, 12, 128, 1024} {
			b.Run(fmt.Sprintf("bad=%d/group=%d", bad, groupSize), func(b *testing.B) {
				c := newChecker()
				for b.Loop() {
					for _, raw := range payments {
						c.Add(raw, nil)
					}
					c.Verify(groupSize)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(n*b.N), "µs/payment")
			})
		}
	}
}
