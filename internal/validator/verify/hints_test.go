package verify

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/money"
)

// withHints verifies payments as a validator does that passes their hints on after every so many.
func withHints(c *Checker, raws, hints [][]byte, every, groupSize int) (swaps []protocol.Swap, passed []bool, left [][]byte) {
	for some := range slices.Chunk(raws, every) {
		c.AddAll(some, func(i int, r *Reduced) bool {
			if hints != nil {
				r.Hints = hints[len(left)+i]
			}
			return true
		})
		left = append(left, c.Hints(len(some), groupSize)...)
	}
	swaps, passed = c.Verify(groupSize)
	return swaps, slices.Clone(passed), left
}

func TestNoVerdictDependsOnTheHintsOfAPayment(t *testing.T) {
	n := seed.Next()
	t.Logf("%s=%d", seed.Variable, n)
	r := rand.New(rand.NewPCG(n, 0))
	var raws [][]byte
	var want []bool
	for i := range 60 {
		raws, want = append(raws, purchase(i, bob).Encode(), byPhone(i).Encode()), append(want, true, true)
	}
	stolen := byPhone(0)
	stolen.Nonce++
	raws, want = append(raws, stolen.Encode(), forge(purchase3(0)).Encode()), append(want, false, false)
	wantSwaps, _, right := withHints(newChecker(), raws, nil, len(raws), 1000)
	c := newChecker()
	for round := range 24 {
		hints := slices.Clone(right)
		for range round / 4 {
			i := r.IntN(len(hints))
			other, noise := right[r.IntN(len(right))], make([]byte, r.IntN(200))
			rand.NewChaCha8([32]byte{byte(round)}).Read(noise)
			hints[i] = [][]byte{nil, other, noise, hints[i][:r.IntN(len(hints[i])+1)], slices.Concat(hints[i], other)}[r.IntN(5)]
		}
		hints[len(hints)-2] = right[1] // those of the payment whose signature it has stolen
		swaps, passed, _ := withHints(c, raws, hints, []int{len(raws), 1 + r.IntN(60)}[round%2], []int{1000, 1000, 1, 7, 50}[round%5])
		if !slices.Equal(passed, want) || !reflect.DeepEqual(swaps, wantSwaps) {
			t.Fatalf("in round %d the verdicts are %v, or the swaps are others", round, passed)
		}
	}
}

func TestEachPaymentIsLeftItsOwnHintsHoweverItsBatchIsCut(t *testing.T) {
	var raws [][]byte
	for i := range 48 {
		raws = append(raws, purchase(i, bob).Encode(), byPhone(i).Encode(), purchase3(i).Encode())
	}
	c := newChecker()
	_, _, want := withHints(c, raws, nil, len(raws), 1000)
	for _, groupSize := range []int{7, 50, 1000} {
		_, _, got := withHints(c, raws, nil, 36, groupSize)
		for i, hints := range got {
			if signatures := []int{2, 1, 1}[i%3]; !bytes.Equal(hints, want[i]) || c.Independent() && len(hints) != signatures*money.HintBytes {
				t.Fatalf("in groups of %d, payment %d has the hints %x, and not %x", groupSize, i, hints, want[i])
			}
		}
	}
}

func TestP256IsJudgedWhileABatchGathersUnlessItHasHints(t *testing.T) {
	const payments, forged = 2*earlyClaims + 3, earlyClaims + 1
	var raws [][]byte
	for i := range payments {
		p := byPhone(i)
		if i == forged {
			p.Nonce++
		}
		raws = append(raws, p.Encode())
	}
	c := newChecker()
	_, want, hints := withHints(c, raws, nil, payments, 1000)
	for _, given := range [][][]byte{make([][]byte, payments), hints} {
		for i, raw := range raws {
			c.AddAll([][]byte{raw}, func(_ int, r *Reduced) bool { r.Hints = given[i]; return true })
			c.BeginAhead(1000)
		}
		if judged := len(c.p256.valid); judged != map[bool]int{true: 2 * earlyClaims}[given[0] == nil] {
			t.Errorf("with the hints %x, %d were judged early", given[0], judged)
		}
		if _, passed := c.Verify(1000); !slices.Equal(passed, want) || slices.Index(passed, false) != forged {
			t.Errorf("the verdicts are %v", passed)
		}
	}
}

func TestAFlippedVerdictOnP256StopsTheProcess(t *testing.T) {
	c, stolen := newChecker(), byPhone(0)
	stolen.Nonce++
	if _, err := c.Add(stolen.Encode(), nil); err != nil {
		t.Fatal(err)
	}
	c.Hints(1, 100)
	c.p256.valid[0] = true
	defer func() {
		if cause := recover(); cause != guard.ErrChanged {
			t.Errorf("it ended with %v", cause)
		}
	}()
	c.Verify(100)
}

// BenchmarkTwoChecks times the whole check of a payment: at a validator, which finds the hints, and at a checker, which is given them.
func BenchmarkTwoChecks(b *testing.B) {
	for name, payment := range map[string]func(int) *money.Payment{"ed25519": func(n int) *money.Payment { return purchase(n, alice) }, "p256": byPhone} {
		c, raws := newChecker(), make([][]byte, 512)
		for i := range raws {
			raws[i] = payment(i).Encode()
		}
		_, _, hints := withHints(c, raws, nil, len(raws), len(raws))
		b.Run(name+"/validator", func(b *testing.B) {
			for i := 0; i < b.N; i += len(raws) {
				withHints(c, raws, nil, len(raws), 2*len(raws))
			}
		})
		b.Run(name+"/checker", func(b *testing.B) {
			for i := 0; i < b.N; i += len(raws) {
				c.AddAll(raws, func(i int, r *Reduced) bool { r.Hints = hints[i]; return true })
				if swaps, _ := c.Verify(2 * len(raws)); len(swaps) != len(raws) {
					b.Fatal("a good payment failed")
				}
			}
		})
	}
}
