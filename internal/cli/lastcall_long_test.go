//go:build long

package cli

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// A call that a client began before it took up its new credential can arrive after all its new connections, which then stay open for good.
func TestALateCallWithAnOldCredentialDoesNotHoldUpARotation(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("authority begin")
	c.restart(c.Config.AllNodes()...)
	c.followRotation("", runReissue)
	old, err := c.Config.Credential(protocol.Auditor, "")
	c.check(err)
	c.run("authority reissue")
	c.check(c.AwaitMap(c.ctx))
	auditorIs := func(state callerState) func() bool {
		return func() bool {
			text, _ := c.Kestrel(c.ctx, "authority", "status")
			return strings.Contains(string(text), old.Serial+"  "+string(state))
		}
	}

	renewed, err := c.Config.Connect(c.ctx, protocol.Auditor, "", 0)
	c.check(err)
	defer renewed.Close()
	late, err := client.Dial(c.ctx, c.Config.ClientConfig(old, 0))
	c.check(err)
	defer late.Close()
	c.await("the auditor is waited for", auditorIs(stillUsed))
	late.Close()
	c.await("the auditor is no longer waited for", auditorIs(switched))
}
