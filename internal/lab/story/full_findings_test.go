//go:build findings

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
	s.limits = shard.Limits{SetBytes: int64(count * protocol.HashBytes)}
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
}
