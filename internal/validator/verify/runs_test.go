package verify

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// plainly checks one payment without a checker, and so without lanes.
func plainly(raw []byte) (id money.ID, swap protocol.Swap, err error) {
	var p money.Payment
	ref, err := p.Decode(raw)
	if err != nil {
		return id, swap, err
	}
	id, hasher := ref.ID(p.Network), keys.NewHasher()
	if err := p.Check(network, issuer.Owner()); err != nil {
		return id, swap, err
	}
	coins := slices.Clone(p.Inputs)
	for i := range p.Outputs {
		coins = append(coins, p.Coin(id, i))
	}
	hashes := make([]protocol.Hash, len(coins))
	for i := range coins {
		if hashes[i], err = hasher.Hash(&coins[i]); err != nil {
			return id, swap, err
		}
	}
	swap = protocol.Swap{Ref: hasher.Ref(id, p.Expiry), Inputs: hashes[:len(p.Inputs)], Outputs: hashes[len(p.Inputs):]}
	if p.Kind != money.Transfer {
		swap.Order = raw
	}
	swap.Sum = Sum(&swap)
	return id, swap, p.Verify(network, issuer.Owner())
}

// compareWithPlain turns away every seventh payment.
func compareWithPlain(t *testing.T, c *Checker, raws [][]byte) (valid int) {
	t.Helper()
	wantSwaps, wantPassed, next := []protocol.Swap{}, []bool{}, 0
	c.AddAll(raws, func(i int, r *Reduced) bool {
		id, swap, err := plainly(raws[i])
		forged := money.ReasonOf(err) == money.BadSignature
		if forged {
			err = nil
		}
		if i != next || r.ID != id || fmt.Sprint(r.Err) != fmt.Sprint(err) {
			t.Fatalf("payment %d came as %d with %v and %v, want %v and %v", next, i, r.ID, r.Err, id, err)
		}
		if next++; err == nil && i%7 != 6 {
			if wantPassed = append(wantPassed, !forged); !forged {
				wantSwaps = append(wantSwaps, swap)
			}
		}
		return i%7 != 6
	})
	if swaps, passed := c.Verify(4096); next != len(raws) || !slices.Equal(passed, wantPassed) || !reflect.DeepEqual(swaps, wantSwaps) {
		t.Fatalf("of %d payments %d were shown, and these passed: %v, want %v; or their swaps differ", len(raws), next, passed, wantPassed)
	}
	return len(wantSwaps)
}

// anyShape returns a valid payment, which is now and then large, a redeem, or for a shared owner.
func anyShape(random *rand.Rand) *money.Payment {
	shared, _ := money.NewOwner(1, alice.Public(), bob.Public(), issuer.Public())
	count := func() int { return 1 + random.IntN([]int{2, 3, 3, 9, 40, 500}[random.IntN(6)*random.IntN(6)/5]) }
	owner := func() money.Owner { return []money.Owner{shared, alice.Owner()}[min(random.IntN(8), 1)] }
	p := &money.Payment{Network: network, Expiry: random.Int64(), Nonce: random.Uint64()}
	inputs, outputs := count(), count()
	for i := range inputs {
		p.Inputs = append(p.Inputs, money.Coin{Payment: money.ID{byte(i)}, Index: uint16(i / 3), Output: money.Output{Owner: owner(), Value: uint64(outputs)}})
	}
	for range outputs {
		p.Outputs = append(p.Outputs, money.Output{Owner: owner(), Value: uint64(inputs)})
	}
	if random.IntN(20) == 0 {
		p.Kind, p.Amount, p.Outputs = money.Redeem, uint64(inputs), p.Outputs[1:]
		p.Sign(issuer)
	}
	p.Sign(alice)
	return p
}

func TestPaymentsInCompanyGetWhatEachWouldAlone(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 2)), newChecker()
	tried, valid := 0, 0
	for round, size := range []int{3 * runPayments, 0, 1, 5, runPayments, runPayments + 1, 4 * runPayments} {
		var raws [][]byte
		for range size {
			p := anyShape(random)
			raw := p.Encode()
			switch random.IntN(12) * min(round, 1) { // the first round is all good, so that one equation passes it
			case 1:
				raw[random.IntN(len(raw))] ^= 1 << random.IntN(8)
			case 2:
				raw = raw[:random.IntN(len(raw))]
			case 3:
				p.Inputs[len(p.Inputs)-1].KeyVersion++
				raw = p.Encode()
			case 4:
				p.Inputs[len(p.Inputs)-1] = p.Inputs[0]
				raw = p.Encode()
			}
			raws = append(raws, raw)
		}
		tried, valid = tried+size, valid+compareWithPlain(t, c, raws)
	}
	if valid < tried/2 {
		t.Errorf("only %d of %d were valid", valid, tried)
	}
}

// The fuzzer's bytes go among enough good payments to fill the lanes.
func FuzzAPaymentInCompanyGetsWhatItWouldAlone(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	var good [][]byte
	for i := range 5 {
		good = append(good, purchase(i, bob).Encode())
		f.Add(anyShape(random).Encode(), uint8(i))
	}
	c := newChecker()
	f.Fuzz(func(t *testing.T, raw []byte, place uint8) {
		compareWithPlain(t, c, slices.Insert(slices.Clone(good), int(place)%len(good), raw))
	})
}
