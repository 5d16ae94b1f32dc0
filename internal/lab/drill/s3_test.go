//go:build long

package drill_test

import (
	"context"
	"testing"

	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/lab/seaweed"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/local"
)

// rotate takes some steps of a rotation of the authority, and restarts the nodes after each.
func rotate(steps ...string) func(context.Context, *local.Cluster) error {
	return func(ctx context.Context, c *local.Cluster) error {
		for _, step := range steps {
			if _, err := c.Kestrel(ctx, "authority", step); err != nil {
				return err
			}
			c.Kill(c.EveryNode()...)
			if err := c.Restart(c.Config.AllNodes()...); err != nil {
				return err
			}
			if _, err := c.Kestrel(ctx, "authority", "status", "--wait"); err != nil {
				return err
			}
		}
		return nil
	}
}

// The base is signed under the old authority, and the end of the log, the records and the claims under the new.
func TestAClusterIsRestoredFromS3AfterARotationOfItsAuthority(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", seaweed.Start(t))
	t.Setenv("AWS_ACCESS_KEY_ID", seaweed.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", seaweed.SecretAccessKey)
	run(t, drill.Options{Seed: seed.Next(), Disaster: drill.ThreeSites, Store: "s3://" + seaweed.Bucket, Before: rotate("begin", "reissue", "finish")})
}
