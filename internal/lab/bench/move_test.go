//go:build long && timed

package bench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// With these, a round of moves has 32 MB, as it has for each pair when six shards with 800 million coins become nine.
var (
	moveCoins    = flag.Int64("coins", 8_000_000, "in the tests of faults during a move")
	movePartBits = flag.Int("part-bits", 3, "likewise")
)

func TestTwoSecondsHoldInTheMiddleOfAMove(t *testing.T) {
	faults := map[string]func(*testing.T, *local.Cluster){
		"two-sites": func(t *testing.T, c *local.Cluster) {
			lost := c.Config.Ranking(protocol.Node{Role: protocol.Shard})
			t.Cleanup(c.WAN.Isolate(wan.Sites(lost[0], lost[1])))
			c.Kill(c.At(lost[0], lost[1])...)
		},
		"one-process": func(t *testing.T, c *local.Cluster) { c.Kill(sourceLeader(c)) },
		"hand-over":   func(t *testing.T, c *local.Cluster) { c.Stop(sourceLeader(c)) },
		"power-cut": func(t *testing.T, c *local.Cluster) {
			if err := errors.Join(c.CutPower(c.Config.AllNodes()...), c.Restart(c.Config.AllNodes()...)); err != nil {
				t.Error(err)
			}
		},
	}
	for _, name := range []string{"two-sites", "one-process", "hand-over", "power-cut"} {
		limit := 2 * time.Second
		if name == "power-cut" {
			limit = 30 * time.Second
		}
		for _, phase := range []string{"before", "copying", "switching"} {
			t.Run(name+"/"+phase, func(t *testing.T) { faultInAMove(t, phase, faults[name], limit) })
		}
	}
}

func sourceLeader(c *local.Cluster) protocol.Node {
	first := protocol.Node{Role: protocol.Shard}
	return first.At(c.Config.Ranking(first)[0])
}

func faultInAMove(t *testing.T, phase string, strike func(*testing.T, *local.Cluster), limit time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	c, err := local.Start(ctx, local.Options{
		Dir: t.TempDir(), Network: wan.Reference,
		Plan: cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: *movePartBits}},
		Prepare: func(c *cluster.Cluster) error {
			if err := fund.Declare(c, fund.Plan{Seed: 1, Coins: *moveCoins}); err != nil {
				return err
			}
			return fund.Write(ctx, c, c.Layout().Nodes(protocol.Shard), new(strings.Builder))
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ask := func(node protocol.Node) *health.Shard {
		for _, r := range c.Admin.GatherAt(ctx, map[protocol.Node]cluster.Endpoint{node: c.Config.Endpoint(node)}) {
			return r.Shard
		}
		return nil
	}
	await := func(done func() bool) {
		for !done() && sleep.For(ctx, 2*time.Millisecond) {
		}
	}
	options := optionsOf("pairs")
	options.Phases, options.Share = []figures.Phase{{Workload: "pairs", Rate: 500, Seconds: 25}}, 0.02
	options.Leads = false // so the run has no audits
	var over atomic.Bool
	options.Prolong = func() bool { return !over.Load() }
	r := &run{Options: options, cluster: c.Config}
	defer r.close(ctx)
	if err := r.prepare(ctx, true); err != nil {
		t.Fatal(err)
	}
	var faultAt, ledAt, ownedAt time.Duration
	go func() {
		defer over.Store(true)
		source := sourceLeader(c)
		await(func() bool { return slices.Contains(c.Leaders(ctx), source) })
		if sleep.Until(ctx, r.StartAt.Add(2*time.Second)); phase != "before" {
			if _, err := c.Begin(ctx, "add-shard"); err != nil {
				t.Error(err)
				return
			}
			destination := protocol.Node{Role: protocol.Shard, Group: 1, Site: source.Site}
			whole := *moveCoins >> *movePartBits
			await(func() bool { s := ask(destination); return s != nil && s.Coins > whole/2 })
			if phase == "switching" { // the source has released a range
				await(func() bool { s := ask(source); return s != nil && s.Ranges < 1<<*movePartBits })
			}
		}
		faultAt = time.Since(r.StartAt)
		strike(t, c)
		groups := len(c.Config.NodesOf(protocol.Coordinator, protocol.Shard)) / protocol.Sites
		alive := map[protocol.Node]cluster.Endpoint{}
		for _, node := range slices.DeleteFunc(c.Config.AllNodes(), func(n protocol.Node) bool { return !c.Running(n) }) {
			alive[node] = c.Config.Endpoint(node)
		}
		for owned := 0; owned < 1<<*movePartBits && sleep.For(ctx, 100*time.Millisecond); {
			reports := c.Admin.GatherAt(ctx, alive)
			leaders := local.LeadersIn(reports)
			if ledAt == 0 && len(leaders) == groups {
				ledAt = time.Since(r.StartAt)
			}
			owned = 0
			for _, report := range reports {
				if report.Shard != nil && ledAt != 0 && slices.Contains(leaders, report.Node) {
					owned += report.Shard.Ranges
				}
			}
		}
		ownedAt = time.Since(r.StartAt)
		sleep.For(ctx, 3*time.Second)
	}()
	if err := r.load.Drive(ctx, r.StartAt); err != nil {
		t.Fatal(err)
	}
	record, err := r.load.Finish(ctx)
	s := record.Summary()
	figures := fmt.Sprintf("every group had a leader after %.1f s, and every range an owner after %.1f s; longest wait %.0f ms; %d of %d payments over 2 s",
		(ledAt - faultAt).Seconds(), (ownedAt - faultAt).Seconds(), s.MaxMS, s.Over2S, s.Payments)
	if t.Log(figures); err != nil || s.WrongAnswers > 0 || s.Unanswered > 0 {
		t.Errorf("%v: %+v", err, s)
	} else if s.MaxMS > float64(limit.Milliseconds()) {
		t.Errorf("a payment waited longer than %v", limit)
	}
}
