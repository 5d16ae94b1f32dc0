//go:build long

package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// revokeWithout revokes a provider while some nodes are down, and leaves them so. It calls before just ahead of that.
func (c changing) revokeWithout(away []protocol.Node, before func()) {
	c.run("credential issue provider thief")
	c.check(c.AwaitMap(c.ctx))
	for _, node := range away {
		c.await(node.String()+" has saved the map", func() bool {
			m, err := c.Config.ReadMap(node)
			return err == nil && len(m.Providers["thief"].Serials) > 0
		})
	}
	c.Kill(away...)
	before()
	c.run("credential revoke thief")
}

func TestANodeThatAFailedFoundingReachedLearnsOfARevocation(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	away := nodeNamed("validator-0-e")
	c.revokeWithout([]protocol.Node{away}, func() {
		keys, err := cluster.ReadOffline(c.Config.OfflineDir(), c.Config)
		c.check(err)
		orphan, err := c.Config.Map().Refound(c.Config.Map().Nodes, time.Now())
		c.check(err)
		c.check(keys.SignFirst(c.Config, orphan))
		c.check(c.Config.WriteMap(away, orphan))
	})
	c.check(c.Restart(away))
	c.await("site e tells the providers apart", func() bool {
		return strings.Contains(c.admitting(cluster.DefaultName), "e") && c.admitting("thief") == ""
	})
}

func TestAFoundingFromPartsOfThreeSitesKeepsARevocation(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	away := c.Config.NodesOf(protocol.Validator)[:protocol.Majority]
	c.revokeWithout(away, func() {})
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(away...))
	for _, node := range away {
		c.await(node.String()+" answers", func() bool {
			return slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Node == node })
		})
	}
	if _, err := c.Kestrel(c.ctx, strings.Fields(c.refound())...); err == nil {
		t.Error("the map was founded again from nodes that all lack a confirmed revocation")
	}
}
