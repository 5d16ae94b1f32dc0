//go:build long

package drill_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestARestoredReplicaJoinsWithOnlyItsCredential(t *testing.T) {
	node := protocol.Node{Role: protocol.Shard, Site: 4}
	run(t, drill.Options{Seed: seed.Next(), Disaster: drill.FiveSites, After: func(ctx context.Context, c *local.Cluster) error {
		c.Kill(node)
		files, err := filepath.Glob(filepath.Join(filepath.Dir(c.Config.DataDir(node)), "*"))
		for _, file := range files {
			if filepath.Base(file) != "credential.pem" {
				err = errors.Join(err, os.RemoveAll(file))
			}
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		err = errors.Join(err, c.Restart(node), c.WaitReady(ctx))
		if slices.ContainsFunc(c.Reports(ctx), func(r health.Report) bool { return r.LostAnchorChoice != (r.Node == node) }) {
			t.Errorf("%s, and no other, should say that it has lost its choice of anchors", node)
		}
		return err
	}})
}
