//go:build long || tooling

package cli

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/money"
)

func TestAFullShardRaisesAnAlarmAndOpensOnceCoinsAreMerged(t *testing.T) {
	c := startCramped(t)
	var change [][]money.Coin
	var heldBack func() []money.Coin
	for note := range slices.Chunk(c.mintNotes(), 1) {
		coins, refused := c.send(c.payment(note, noteValue, 1), c.key)
		if refused {
			heldBack = coins
			break
		}
		change = append(change, coins())
	}
	if heldBack == nil || len(change) < notes/4 {
		t.Fatalf("%d notes of %d were split before the shard was full", len(change), notes)
	}
	c.awaitAlarm(true)

	// It is still full after a restart, and still takes what adds no coin.
	c.Kill(c.At(0, 1, 2, 3, 4)...)
	c.check(c.Restart(c.At(0, 1, 2, 3, 4)...))
	c.check(c.WaitReady(c.ctx))
	c.merge(change[0][:1])
	c.awaitAlarm(true)

	for _, coins := range change[1:] {
		c.merge(coins)
	}
	heldBack()
	c.awaitAlarm(false)
	if crashes := c.Crashes(); len(crashes) > 0 {
		t.Error(crashes)
	}
}
