//go:build long && findings

package cli

import (
	"strings"
	"testing"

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
