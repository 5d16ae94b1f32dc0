//go:build long || race

package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestOneHostsMemoryLimitRefusesNoPaymentThoughThatHostLeads(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	small := nodeNamed("shard-0-" + c.Config.Leaders.Ranking[0])
	c.Config.Tunables.ShardMemoryLimitBytes = 8 // as someone who meant gigabytes might write
	c.check(c.Config.Save())
	c.Stop(small)
	c.check(c.Restart(small))
	c.await("that host leads again", func() bool { return slices.Contains(c.Leaders(c.ctx), small) })
	for note := range slices.Chunk(coins[:3], 1) {
		if _, refused := c.send(c.payment(note, 2, noteValue/2), c.key); refused {
			t.Fatal("a payment was told that the shard is full")
		}
	}
}

func TestAPeerThatLacksTheRecordOfAFoundingIsGivenOne(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	founded, record := nodeNamed("shard-0-a"), filepath.Join(c.Config.DataDir(nodeNamed("shard-0-e")), "..", "founder-a")
	c.Stop(founded)
	c.check(os.RemoveAll(record))
	c.check(c.Restart(founded))
	c.await("the peer has a record", func() bool { _, err := os.Stat(record); return err == nil })
}
