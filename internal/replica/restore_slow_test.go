//go:build long || tooling

package replica

import (
	"testing"
	"time"
)

// docs/guarantees.md: a directory that was restored from a backup refuses to vote until three others are up.
// The limits are those of production, so no checkpoint is saved between the backup and the restore.
func TestABackupThatIsRestoredOverItsOwnDirectoryIsBarred(t *testing.T) {
	withDurableAnchors(t)
	for tool := range restorers {
		for name, stopped := range map[string]bool{"running": false, "stopped": true} {
			t.Run(tool+"/backed-up-while-"+name, func(t *testing.T) {
				g := foundGroup(t, 1, Limits{})
				g.start(g.nodes...)
				g.Run(3 * time.Second)
				g.crash(g.d, g.e)
				if stopped {
					g.c.host.Kill()
				}
				backup := g.c.backUp()
				g.start(g.c)
				g.Run(time.Minute) // a, b and c commit alone
				g.crash(g.a, g.b, g.c)
				g.Run(time.Second)
				g.c.restoreWith(tool, backup)
				g.start(g.c, g.d, g.e)
				g.requireStall(10 * time.Second)

				g.start(g.a, g.b)
				g.awaitProgress(10 * time.Second)
			})
		}
	}
}
