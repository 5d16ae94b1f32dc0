package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol/health"
)

// mapPoll is how often the cluster's own copy of the map is brought up to date during a job.
const mapPoll = 250 * time.Millisecond

func (c *Cluster) followMap(ctx context.Context) {
	for sleep.For(ctx, mapPoll) {
		if len(c.Config.Map().UnderWay()) > 0 {
			c.learnMap(ctx)
		}
	}
}

func (c *Cluster) learnMap(ctx context.Context) {
	c.Admin.Latest(ctx) // an old map only delays what depends on it
}

// Kestrel runs one of the operator's commands on the cluster, in a process of its own, and returns its output.
func (c *Cluster) Kestrel(ctx context.Context, args ...string) ([]byte, error) {
	cmd, err := c.command(ctx, slices.Concat(args, []string{"--cluster", c.Config.Path()})...)
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	output, err := runChild(cmd.Output)
	if err != nil {
		return output, fmt.Errorf("kestrel %s: %w: %s", args, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return output, nil
}

// Begin does what an operator does to begin a job. It runs `kestrel change` with some
// arguments, writes the bundle for any new nodes, and starts them.
func (c *Cluster) Begin(ctx context.Context, args ...string) (job health.Job, err error) {
	args = slices.Concat([]string{"change"}, args, []string{"--json", "--no-wait"})
	if verb := args[1]; verb != "drain-shard" && verb != "remove-validator" && verb != "remove-checker" && verb != "call-off" {
		args = append(args, "--base-port", strconv.Itoa(c.SparePort()))
	}
	output, err := c.Kestrel(ctx, args...)
	if err != nil {
		return job, err
	}
	if err := json.Unmarshal(output, &job); err != nil {
		return job, err
	}
	if _, err := c.Kestrel(ctx, "bundle", "--host", Host, "--out", c.Config.Dir(), "--anchors", string(c.Anchors)); err != nil {
		return job, err
	}
	for c.learnMap(ctx); c.Config.Map().Version < job.Number; c.learnMap(ctx) {
		if !sleep.For(ctx, mapPoll) {
			return job, ctx.Err()
		}
	}
	// A later job, which another operator has begun meanwhile, may have no bundle yet.
	return job, c.start(slices.DeleteFunc(c.arriving(), func(i instance) bool { return i.generation > job.Number }))
}

// StartArriving starts the processes that jobs are waiting for.
func (c *Cluster) StartArriving() error { return c.start(c.arriving()) }

// Change is [Cluster.Begin], and then waits with `kestrel change watch` until the job is done.
func (c *Cluster) Change(ctx context.Context, args ...string) error {
	job, err := c.Begin(ctx, args...)
	if err != nil {
		return err
	}
	return c.Await(ctx, job.Number)
}

// Await waits until a job is done.
func (c *Cluster) Await(ctx context.Context, job uint64) error {
	_, err := c.Kestrel(ctx, "change", "watch", strconv.FormatUint(job, 10))
	if c.learnMap(ctx); err != nil {
		return errors.Join(append(c.Crashes(), err)...)
	}
	return nil
}

// AwaitMap waits until every node that answers acts on the newest map.
func (c *Cluster) AwaitMap(ctx context.Context) error {
	c.learnMap(ctx)
	version := c.Config.Map().Version
	for _, r := range c.Reports(ctx) { // the copy that answered first may be an old one
		version = max(version, r.MapVersion)
	}
	for slices.ContainsFunc(c.Reports(ctx), func(r health.Report) bool { return r.MapVersion < version }) && ctx.Err() == nil {
		sleep.For(ctx, readyPoll)
	}
	sleep.For(ctx, mapPoll) // a validator's gateway looks at its node's map more often than this
	return ctx.Err()
}
