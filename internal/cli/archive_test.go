//go:build long

package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

// foundWithAVolume founds a coordinator's replica with one outcome, which is so old that it is in a volume.
func (c changing) foundWithAVolume(config *cluster.Cluster, self protocol.Node, old money.Ref) {
	dir, _, err := node.OpenDir(config, self, config.DataDir(self))
	c.check(err)
	defer dir.Close()
	key, err := config.TagKey(self)
	c.check(err)
	outcomes, err := outcome.Open(dir, storage.Checkpoint{}, outcome.Options{BucketSeconds: config.Genesis.OutcomeBucketSeconds})
	c.check(err)
	defer outcomes.Close()
	outcomes.PutAll([]protocol.Ref{{Tag: key.Tag(old.ID(config.Genesis.Network)), Expiry: old.Expiry}}, protocol.Confirmed)
	outcomes.SealBefore(time.Now().Unix() - 3600)
	var table storage.Checkpoint
	for len(table.Blobs) == 0 || !outcome.IsVolume(table.Blobs[0]) {
		save := outcomes.Save()
		table, err = save.Write(dir)
		c.check(err)
		save.Done()
	}
	empty, err := coordinator.Open(dir, storage.Checkpoint{}, coordinator.Config{Self: self, Layout: config.Layout()})
	c.check(err)
	defer empty.Close()
	cp, err := empty.Save().Write(dir)
	c.check(err)
	var state []byte
	_, err = statemachine.Unwrap(cp, func(c *wire.Codec) { c.Rest(&state) })
	c.check(err)
	c.check(replica.Create(dir, self, config.Genesis.Digest(), statemachine.Wrap(table, release.Base, state)))
}

func TestOldOutcomesMoveToAnArchiveAndOutliveItsFaults(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 4*time.Minute)
	defer cancel()
	c := changing{cramped: &cramped{t: t, ctx: ctx, key: money.GenerateKey()}}
	old, archive := money.Ref{Expiry: time.Now().Add(-100 * time.Hour).Unix()}, filepath.Join(t.TempDir(), "archive")
	var err error
	c.Cluster, err = local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: cluster.Plan{Layout: smallest}, Prepare: func(config *cluster.Cluster) error {
		for _, self := range config.NodesOf(protocol.Coordinator) {
			c.foundWithAVolume(config, self, old)
		}
		return nil
	}})
	c.check(err)
	defer c.Close()
	c.client, err = c.Config.Connect(ctx, protocol.Provider, "", 0)
	c.check(err)
	defer c.client.Close()
	coins, coordinators := c.mintNotes(), c.Config.NodesOf(protocol.Coordinator)
	answer := func() api.Answer {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		results, err := c.client.Outcomes(asking, old)
		if err != nil {
			return api.Answer_ANSWER_TRY_AGAIN
		} else if results[0].Answer() == api.Answer_ANSWER_REJECTED {
			t.Fatalf("a confirmed payment is %s", results[0])
		}
		return results[0].Answer()
	}
	volumesIn := func(dirs string) int {
		found, _ := filepath.Glob(filepath.Join(dirs, "volume-*.blob"))
		return len(found)
	}
	onMainDisks := func() int { return volumesIn(filepath.Join(c.Config.Dir(), "nodes", "*", "data")) }
	awaitMoved := func() {
		c.await("the volumes have moved, and answer", func() bool {
			return volumesIn(filepath.Join(archive, "*")) == protocol.Sites && onMainDisks() == 0 && answer() == api.Answer_ANSWER_CONFIRMED && c.status().Level == health.Healthy
		})
	}

	c.refused("archive "+archive, "mount the archive")
	c.check(os.Mkdir(archive, 0o700))
	c.refused("archive "+archive, "is running")
	c.Kill(coordinators...)
	c.run("archive " + archive)
	c.check(c.Restart(coordinators...))
	awaitMoved()
	c.run("node --check --name coordinator-0-a")
	c.run("credential issue backup default")
	store := t.TempDir()
	kill := c.backUp("--to " + store)
	c.awaitStore(store, 1)
	kill()
	c.run("backup verify --from " + store)
	c.run("credential revoke --certificate " + c.Config.CredentialPath(protocol.Backup, "default"))

	c.check(os.Rename(archive, archive+".away"))
	c.Kill(coordinators...)
	c.check(c.Restart(coordinators...))
	c.wantConfirmed("without the archive", c.passOn(coins[:1]), time.Minute)
	c.awaitProblem("The archive of") // which fails on a critical status, as is right while no coordinator has started
	c.await("no site counts as spare without its archive", func() bool { return c.status().SitesToSpare == 0 })
	if got := answer(); got != api.Answer_ANSWER_TRY_AGAIN || onMainDisks() > 0 {
		t.Errorf("without the archive the answer is %s, and the main disks have %d volumes", got, onMainDisks())
	}
	c.check(os.Rename(archive+".away", archive))
	awaitMoved()

	c.Kill(coordinators[0])
	c.check(os.RemoveAll(c.Config.ArchiveFolderIn(archive, coordinators[0])))
	c.run("archive --name coordinator-0-a " + archive)
	c.check(c.Restart(coordinators[0]))
	awaitMoved()
}
