//go:build long

package drill_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	m.Run()
}

func run(t *testing.T, o drill.Options) {
	o.Rate, o.Duration, o.Dir, o.Progress = 100, 2*time.Second, t.TempDir(), t.Output()
	result, err := drill.Restore(t.Context(), o)
	if t.Log(result); err != nil || result.WrongAnswers > 0 || result.Lost > 0 || result.Confirmed == 0 || result.ConfirmedAfter == 0 || !result.AuditBalanced {
		t.Fatal("the drill has failed: ", err)
	}
}

// It waits out two windows, so they are short. The other drills have the default.
func TestTrapB11AClusterThatHasChangedIsRestoredTwice(t *testing.T) {
	drawn := seed.Next()
	run(t, drill.Options{Seed: drawn, Disaster: drill.Disasters[drawn%2], Again: 1, WindowSeconds: 60, Before: func(ctx context.Context, c *local.Cluster) error {
		if err := c.Change(ctx, "drain-shard", "0"); err != nil {
			return err
		}
		return c.Change(ctx, "add-coordinator")
	}})
}

func TestTrapB24BundlesThatAreUnpackedAgainFoundNothing(t *testing.T) {
	pristine := filepath.Join(t.TempDir(), "nodes")
	run(t, drill.Options{
		Seed: seed.Next(), Disaster: drill.FiveSites,
		Fetched: func(_ context.Context, c *local.Cluster) error {
			return exec.Command("cp", "-a", filepath.Join(c.Config.Dir(), "nodes"), pristine).Run()
		},
		After: func(ctx context.Context, c *local.Cluster) error {
			wiped := slices.DeleteFunc(c.At(0, 1, 2), func(n protocol.Node) bool { return !n.Role.HasLog() })
			if err := c.CutPower(wiped...); err != nil {
				return err
			}
			for _, node := range wiped {
				home := filepath.Dir(c.Config.DataDir(node))
				if os.RemoveAll(home); exec.Command("cp", "-a", filepath.Join(pristine, filepath.Base(home)), home).Run() != nil {
					t.Fatal("cannot unpack ", node)
				}
			}
			if err := c.Restart(wiped...); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
			defer cancel()
			for _, node := range wiped {
				opened := func(r health.Report) bool { return r.Node == node && r.Replica.Identity != 0 }
				for !slices.ContainsFunc(c.Reports(ctx), opened) && sleep.For(ctx, 100*time.Millisecond) {
				}
				if log, _ := os.ReadFile(c.LogPath(node)); !strings.Contains(string(log), "the data directory is empty: joining under a new identity") {
					t.Errorf("%s has been founded a second time", node)
				}
			}
			return nil
		},
	})
}
