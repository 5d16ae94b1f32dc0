//go:build long && findings

package cli

import (
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAValidatorThatHearsNobodyServesNoRevokedProvider(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	away := []protocol.Node{nodeNamed("validator-0-e")}
	c.revokeWithout(away, func() {})
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(away...))
	c.wantThiefRefusedAtE()
}
