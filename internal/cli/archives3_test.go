//go:build long

package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/lab/seaweed"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

func TestOldOutcomesMoveToS3AndAreStillAnswered(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", seaweed.Start(t))
	t.Setenv("AWS_ACCESS_KEY_ID", seaweed.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", seaweed.SecretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 4*time.Minute)
	defer cancel()
	c := changing{cramped: &cramped{t: t, ctx: ctx, key: money.GenerateKey()}}
	old := money.Ref{Expiry: time.Now().Add(-100 * time.Hour).Unix()}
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
	isConfirmed := func() bool {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		results, err := c.client.Outcomes(asking, old)
		if err == nil && results[0].Answer() == api.Answer_ANSWER_REJECTED {
			t.Fatalf("a confirmed payment is %s", results[0])
		}
		return err == nil && results[0].Confirmed()
	}
	count := func(pattern string) int {
		found, _ := filepath.Glob(filepath.Join(c.Config.Dir(), "nodes", "*", "data", pattern))
		return len(found)
	}
	awaitMoved := func() {
		c.await("the volumes have moved, and answer", func() bool {
			return count("volume-*.blob") == 0 && count("volume-*") == protocol.Sites && isConfirmed() && c.status().Level == health.Healthy
		})
	}
	restartWith := func(secret string) {
		c.Kill(coordinators...)
		t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
		c.check(c.Restart(coordinators...))
	}

	c.Kill(coordinators...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	c.refused("archive s3://"+seaweed.Bucket+"/history", "/history/")
	t.Setenv("AWS_SECRET_ACCESS_KEY", seaweed.SecretAccessKey)
	c.run("archive s3://" + seaweed.Bucket + "/history")
	c.check(c.Restart(coordinators...))
	awaitMoved()

	restartWith("wrong")
	c.wantConfirmed("without the archive", c.passOn(coins[:1]), time.Minute)
	c.awaitProblem("The archive of")
	if isConfirmed() {
		t.Error("the answer did not come from the archive")
	}
	restartWith(seaweed.SecretAccessKey)
	awaitMoved()

	c.Kill(coordinators[0]) // which loses its disk and its bucket
	c.check(os.RemoveAll(c.Config.DataDir(coordinators[0])))
	c.run("archive --name coordinator-0-a s3://" + seaweed.Bucket + "/other")
	c.check(c.Restart(coordinators[0]))
	awaitMoved()
}
