package story

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// The leader keeps a batch's attempts in words of 64, and each shard has shares of only some of them.
// Sound payments, doomed ones and pairs of rivals are mixed, and the leader is replaced after each step in turn.
func TestEachPaymentOfALargeBatchHasItsOwnFate(t *testing.T) {
	const cases, steps = 200, 8
	for failAt := range steps + 1 {
		t.Run(fmt.Sprint(failAt), func(t *testing.T) {
			s, random := newStage(t), rand.New(rand.NewPCG(uint64(failAt), 0))
			coin := func() protocol.Hash { return s.coinAt(uint16(random.IntN(3))) }
			var genesis coins
			for range cases {
				genesis = append(genesis, coin())
			}
			a := s.open(genesis...)
			var all []protocol.Swap
			spenders := make([][]protocol.Swap, cases) // of each coin; none if its payment is doomed
			for i, in := range genesis {
				for range random.IntN(3) {
					spenders[i] = append(spenders[i], a.payment(coins{in}, coins{coin(), coin()}))
				}
				if all = append(all, spenders[i]...); len(spenders[i]) == 0 {
					all = append(all, a.payment(coins{in, coin()}, coins{coin()}))
				}
			}
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			a.submit(all...)
			for step := range steps {
				if step == failAt {
					a = a.successor()
					a.submit(all...)
				}
				if step%2 == 0 {
					a.commit()
				}
				a.talk(step % 3)
			}
			s.settle(a)

			confirmed := func(p protocol.Swap) bool { return slices.Contains(s.answers[p.Tag], protocol.Confirmed) }
			var want coins
			winners := 0
			for i, rivals := range spenders {
				if at := slices.IndexFunc(rivals, confirmed); at >= 0 {
					want, winners = append(want, rivals[at].Outputs...), winners+1
				} else if want = append(want, genesis[i]); len(rivals) > 0 {
					t.Errorf("no payment of coin %d was confirmed", i)
				}
			}
			for i, p := range all {
				if answers := slices.Compact(s.answers[p.Tag]); len(answers) != 1 || !answers[0].Final() {
					t.Errorf("payment %d got the answers %v", i, answers)
				} else if answers[0] == protocol.Confirmed {
					winners--
				}
			}
			if s.expectCoins(want...); winners != 0 {
				t.Errorf("%d more payments were confirmed than could be", -winners)
			}
		})
	}
}
