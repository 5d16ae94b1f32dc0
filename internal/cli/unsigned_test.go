//go:build long

package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// startGoneBack returns a cluster as release 1bac1a95 could leave it after `authority replace`, and the version that its replicas have applied.
// Every node holds a signed version from before a drain, a revocation and a new coin key.
func startGoneBack(t *testing.T) (c changing, applied *clustermap.Map, pay func()) {
	c, coins := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}})
	c.run("credential issue provider thief")
	old, _ := c.Admin.Latest(c.ctx)
	c.run("change drain-shard 1")
	c.run("credential revoke thief")
	c.run("coin-key add 1")
	c.restart(c.Config.NodesOf(protocol.Validator, protocol.Checker)...)
	c.await("the coin key is in use", func() bool {
		_, err := c.Kestrel(c.ctx, "coin-key", "activate", "1")
		return err == nil
	})
	c.check(c.AwaitMap(c.ctx))
	applied = c.Config.Map()
	c.Stop(applied.AllNodes()...)
	for _, node := range applied.AllNodes() {
		c.check(c.Config.WriteMap(node, old))
	}
	c.check(c.Restart(applied.AllNodes()...))
	c.check(c.WaitReady(c.ctx))
	c.await("the map is stuck", func() bool { return strings.Contains(c.statusText(), "cannot be signed") })
	return c, applied, func() { c.wantConfirmed("afterwards", c.passOn(coins[:5]), time.Minute) }
}

func (c changing) refound() string {
	return fmt.Sprintf("change refound-map --out %s --base-port %d", c.Config.Dir(), c.SparePort())
}

func (c changing) awaitRefounded() (m *clustermap.Map) {
	c.await("a shard has saved the new map", func() bool {
		var err error
		m, err = c.Config.ReadMap(nodeNamed("shard-0-a"))
		return err == nil && m.Epoch() == 1
	})
	return m
}

func TestFoundingTheMapAgainMendsNodesThatWereGivenAnOldVersion(t *testing.T) {
	c, applied, pay := startGoneBack(t)
	c.run(c.refound())
	if err := (clustermap.Succession{Old: applied, New: c.awaitRefounded()}).Check(); err != nil {
		t.Error(err)
	}
	pay()
}

func TestFoundingTheMapAgainDropsNothingUnasked(t *testing.T) {
	c, _, _ := startGoneBack(t)
	c.Kill(c.Config.NodesOf(protocol.Shard)...)
	c.refused(c.refound(), "own 0 of")
	c.check(c.Restart(c.Config.NodesOf(protocol.Shard)...))
	c.check(c.WaitReady(c.ctx))
	c.Kill(c.Config.NodesOf(protocol.Map)[2:]...)
	c.refused(c.refound(), `the revocation of provider "thief"`)
	c.refused(c.refound(), "version 1 of the coin key")
	c.run(c.refound() + " --drop-unsigned")
	if m := c.awaitRefounded(); !slices.Equal(m.Topology.Shards, []uint16{0, 1}) {
		t.Errorf("on the word of two replicas, the shards are %v", m.Topology.Shards)
	}
}

func TestAMapWithNoMajorityIsFoundedAgainUnderANewAuthority(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider thief")
	c.run("credential revoke thief")
	c.check(c.AwaitMap(c.ctx))
	last := c.Config.Map()
	c.Stop(last.AllNodes()...)
	c.run("authority replace " + string(c.trust().Issuing()))
	c.check(c.Restart(slices.DeleteFunc(last.AllNodes(), func(n protocol.Node) bool { return n.Role == protocol.Map && n.Site > 1 })...))
	c.await("the status says what to do", func() bool { return strings.Contains(c.statusText(), "No validator has a copy of the map") })
	c.run(c.refound())
	if err := (clustermap.Succession{Old: last, New: c.awaitRefounded()}).Check(); err != nil {
		t.Error(err)
	}
}
