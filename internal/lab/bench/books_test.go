//go:build long

package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// One generator keeps the books, to the coin, while a set large enough to
// give memory back is spread, gathered again and drained, beside faults at two sites.
func TestTheBooksAgreeAfterLargeMovesAmidFaults(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
	defer cancel()
	c, err := local.Start(ctx, local.Options{
		Dir: t.TempDir(), Network: wan.Reference,
		Plan: cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 6}, Tunables: cluster.Tunables{LogKeptBytes: 32 << 20}},
		Prepare: func(c *cluster.Cluster) error {
			if err := fund.Declare(c, fund.Plan{Seed: 1, Coins: 8_000_000}); err != nil {
				return err
			}
			return fund.Write(ctx, c, c.Layout().Nodes(protocol.Shard), new(strings.Builder))
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	options := optionsOf("payday")
	options.Seed, options.Phases[0].Rate, options.Phases[0].Seconds, options.AuditEvery = seed.Next(), 3000, 200, 5*time.Second
	jobs, done := context.WithCancel(ctx)
	options.Prolong = func() bool { return jobs.Err() == nil }
	r := &run{Options: options, cluster: c.Config}
	defer r.close(ctx)
	if err := r.prepare(ctx, true); err != nil {
		t.Fatal(err)
	}
	begin := func(args ...string) uint64 {
		job, err := c.Begin(ctx, args...)
		for err != nil && job.Number == 0 && sleep.For(ctx, 500*time.Millisecond) { // it is refused while a replica is away
			job, err = c.Begin(ctx, args...)
		}
		t.Logf("%.0f s: %v %v", time.Since(r.StartAt).Seconds(), args, err)
		return job.Number
	}
	var beside sync.WaitGroup
	beside.Go(func() {
		defer done()
		err := c.Await(ctx, begin("add-shard"))
		drain := begin("drain-shard", "1")
		sleep.For(ctx, 25*time.Second)
		begin("call-off", fmt.Sprint(drain))
		if err := errors.Join(err, c.Await(ctx, drain), c.Await(ctx, begin("add-coordinator"))); err != nil {
			t.Error(err)
		}
	})
	faults := 0
	beside.Go(func() {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		in := inject.Injector{Cluster: c, Random: random, Fail: func(err error) { t.Log(err) }}
		kinds := []fault.Kind{fault.Kill, fault.Pause, fault.Vanish, fault.Stop, fault.Wipe}
		for ; sleep.For(jobs, 5*time.Second); faults += 2 {
			var ends []func()
			for _, site := range random.Perm(protocol.Sites)[:2] {
				ends = append(ends, in.Start(ctx, fault.Full(kinds[random.IntN(len(kinds))]), in.Site(protocol.Site(site))))
				in.Linger(ctx)
			}
			for _, end := range ends {
				end()
			}
			if err := c.WaitReady(ctx); err != nil {
				t.Error(err)
			}
		}
	})
	if err := r.load.Drive(ctx, r.StartAt); err != nil {
		t.Error(err)
	}
	beside.Wait()
	record, err := r.load.Finish(ctx)
	s := record.Summary()
	t.Logf("seed %d: %d faults, %d audits, %d rounds; %+v", options.Seed, faults, len(s.Audits), c.Rounds(ctx), s.Latency)
	if err != nil || s.WrongAnswers > 0 || s.Unanswered > 0 || !s.AuditBalanced {
		t.Errorf("%v: %q, balanced %t", err, s.WrongExamples, s.AuditBalanced)
	}
}
