//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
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

// The same, but c is busy for half a minute with one checkpoint.
func TestABackupFromBeforeALongSaveIsNoticedWhenItIsRestored(t *testing.T) {
	withDurableAnchors(t)
	for tool := range restorers {
		t.Run(tool, func(t *testing.T) {
			slow := false
			wrapFS = func(n *node, dir storage.FS) storage.FS {
				return slowSaves{dir, func() bool { return slow && n == n.group.c }}
			}
			defer func() { wrapFS = nil }()
			g := foundGroup(t, 1, Limits{})
			g.start(g.nodes...)
			g.Run(3 * time.Second)
			g.crash(g.d, g.e)
			slow = true
			g.c.host.Do(g.c.SaveSoon)
			g.Run(time.Second)
			backup, before := g.c.backUp(), len(g.history)
			g.Run(30 * time.Second)
			t.Log(len(g.history)-before, "entries were applied since the backup")
			g.crash(g.a, g.b, g.c)
			slow = false
			g.Run(time.Second)
			g.c.restoreWith(tool, backup)
			g.start(g.c, g.d, g.e)
			g.Run(10 * time.Second)
			g.start(g.a, g.b)
			g.awaitProgress(10 * time.Second)
		})
	}
}
