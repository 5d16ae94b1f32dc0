package story

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

// Bug 2200. One payer splits a coin at a shard that has room, and moves a piece to the full one, which it can repeat.
func TestNoPayerGrowsAFullShardBySplittingElsewhere(t *testing.T) {
	const count = 4 * protocol.MaxHashes
	s := newStage(t)
	s.limits = shard.Limits{SetBytes: int64(count * protocol.HashBytes), MergeBytes: 1}
	ins := coins{s.coinAt(right)}
	for range count {
		ins = append(ins, s.coinAt(left))
	}
	a := s.open(ins...)
	s.settle(a)
	split := a.payment(ins[:1], coins{s.coinAt(right), s.coinAt(right)})
	a.submit(split)
	s.settle(a)
	move := a.payment(split.Outputs[:1], coins{s.coinAt(left)})
	a.submit(move)
	s.settle(a)
	if slices.Contains(s.answers[move.Tag], protocol.Confirmed) {
		t.Error("the full shard has gained a coin, and the cluster has too")
	}
	a.expectOutcome(a.payment(split.Outputs, coins{s.coinAt(left)}), protocol.ShardFull)
	for _, p := range [][2]coins{ // merges that leave it no larger
		{split.Outputs, {s.coinAt(right)}},
		{ins[1:3], {s.coinAt(left)}},
		{ins[3:4], {s.coinAt(left)}},
	} {
		taken := a.payment(p[0], p[1])
		a.submit(taken)
		s.settle(a)
		s.expect(taken, protocol.Confirmed)
	}
}
