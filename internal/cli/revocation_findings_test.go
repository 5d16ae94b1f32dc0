//go:build long && findings

package cli

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func (c changing) wantThiefRefusedAtE() {
	c.await("site e serves providers", func() bool { return strings.Contains(c.admitting(cluster.DefaultName), "e") })
	if sites := c.admitting("thief"); sites != "" {
		c.t.Errorf("the revoked provider is let in at %q", sites)
	}
}

func TestAValidatorThatHearsNobodyServesNoRevokedProvider(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	away := []protocol.Node{nodeNamed("validator-0-e")}
	c.revokeWithout(away, func() {})
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(away...))
	c.wantThiefRefusedAtE()
}

func TestARenewedNodesOldCertificateIsRefused(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	node := nodeNamed("map-0-e")
	old, err := c.Config.NodeCredential(node)
	c.check(err)
	c.run("credential renew " + node.String())
	c.restart(node)
	holder := admin.NewClient(c.Config, old)
	defer holder.Close()
	if reports := holder.Gather(c.ctx); len(reports) > 0 {
		t.Errorf("%d nodes answer the old certificate", len(reports))
	}
}
