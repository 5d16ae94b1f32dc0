//go:build long

package cli

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Every replica's disk is put back, and the operator falsely vouches for it. Only the validators have kept running.
func TestRunningValidatorsSpendNoCoinTwiceInALedgerThatWentBack(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	replicas, validators := c.Config.NodesOf(protocol.Coordinator, protocol.Shard), c.Config.NodesOf(protocol.Validator)
	c.Stop(replicas...)
	for _, node := range replicas {
		c.check(os.CopyFS(c.Config.DataDir(node)+".old", os.DirFS(c.Config.DataDir(node))))
	}
	c.check(c.Restart(replicas...))
	first := c.passOn(coins[:1])
	for site := range protocol.Site(protocol.Sites) {
		provider, err := c.Config.Connect(c.ctx, protocol.Provider, "", site)
		c.check(err)
		defer provider.Close()
		c.await("each validator has confirmed the payment", func() bool {
			result, _ := provider.Submit(c.ctx, first[0].Encode())
			return result.Confirmed() && result.Site == site.String()
		})
	}

	c.Stop(replicas...)
	c.check(c.CutPower(replicas...))
	for _, node := range replicas {
		dir := c.Config.DataDir(node)
		c.check(os.RemoveAll(dir))
		c.check(os.Rename(dir+".old", dir))
		c.run("vouch --name " + node.String() + " --current-and-only-copy")
	}
	time.Sleep(4 * time.Second) // no operator is quicker
	restarted := time.Now()
	c.check(c.Restart(replicas...))
	second := c.passOn(coins[:1])
	c.await("a validator has noticed", func() bool {
		if got := c.outcomes(second, 3*time.Second); got["confirmed"] > 0 {
			t.Fatal("the coin was spent twice")
		}
		for _, validator := range validators {
			if log, _ := os.ReadFile(c.LogPath(validator)); strings.Contains(string(log), "the ledger has gone back") {
				return true
			}
		}
		return false
	})
	c.await("the status shows it as lasting since the silence began", func() bool {
		return slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool {
			return r.Validator != nil && r.Validator.RefusingMS > time.Since(restarted).Milliseconds()
		})
	})
}
