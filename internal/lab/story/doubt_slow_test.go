//go:build long || tooling

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestLeaderDiesWithFiftyThousandPaymentsHalfCommitted(t *testing.T) {
	const payments = 50_000
	for _, sequel := range sequels {
		t.Run(sequel.name, func(t *testing.T) {
			s := newStage(t)
			var inputs coins
			for range payments {
				inputs = append(inputs, s.coinAt(left))
			}
			a := s.open(inputs...)
			var swaps []protocol.Swap
			for _, in := range inputs {
				swaps = append(swaps, a.payment(coins{in}, coins{s.coinAt(right)}))
			}
			a.submit(swaps...)
			a.commit()
			a.talk(left, right)
			a.tell(left) // every input is gone, and every output still staged

			b := sequel.play(a)
			s.settle(b)

			clear(s.answers)
			b.submit(swaps...)
			s.settle(b)
			for _, swap := range swaps {
				s.expect(swap, protocol.Confirmed)
			}
			if l, r := describe(s.shards[left]).Shard.Coins, describe(s.shards[right]).Shard.Coins; l != 0 || r != payments {
				t.Fatalf("%d inputs and %d outputs are left", l, r)
			}
		})
	}
}
