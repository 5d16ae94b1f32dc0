// Package chaos runs real nodes and the real client under load, breaks things,
// and has package check judge what the clients saw.
//
// It stays inside the fault model that Kestrel promises to survive, so every
// violation is a bug. Any number of sites may stop or be cut off, but no more than
// two at a time have a disk that forgot something.
//
// The seed fixes the order of the faults and the mix of payments. Real processes
// keep their own time, so it does not replay a run as the simulator's does. A run
// that fails keeps its history and the nodes' logs instead.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// The promised limits.
const (
	doubtLimit    = 30 * time.Second
	settledWithin = 2 * time.Second
)

// A local cluster is small enough in these ways that a run of seconds seals
// outcomes, drops old log, and has to send checkpoints to replicas that were away.
const (
	admissionWindowSeconds = 8
	outcomeBucketSeconds   = 2
	logKeptBytes           = 1 << 20
	// paymentsPerGroup is the rate for which a local cluster gets another group of each kind.
	paymentsPerGroup = 25_000
)

// Options describe a run.
type Options struct {
	// Rate is the payments a second that are meant to be confirmed. Rivals,
	// duplicates, bad payments and questions come on top.
	Rate     int
	Duration time.Duration
	Seed     uint64
	// Anchors is where a local cluster keeps its anchors. By default that is in memory.
	Anchors cluster.AnchorPlace
	// Dir gets the history, and a local cluster's files and logs.
	Dir      string
	Progress io.Writer
}

func (o *Options) historyPath() string { return filepath.Join(o.Dir, "history") }

// say stamps its line as the nodes do theirs, so that the two can be read together.
func (o *Options) say(format string, args ...any) {
	fmt.Fprintf(o.Progress, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// A Result is the verdict on a run. Its Violations include its Incidents.
type Result struct {
	check.Report
	Seed uint64 `json:"seed"`
	// ConfirmedPerSecond falls short of the rate by what outages cost, and on a
	// machine that cannot keep up.
	ConfirmedPerSecond int `json:"confirmed_per_s"`
	// Incidents are what no client could see: a node that crashed, did not rejoin,
	// came to differ from its peers, or held a lock at the end.
	Incidents []string `json:"incidents,omitempty"`
}

func (r Result) String() string {
	text := fmt.Sprintf("seed %d, %d confirmed a second: %v", r.Seed, r.ConfirmedPerSecond, r.Report)
	for _, incident := range r.Incidents {
		text += "\nincident: " + incident
	}
	return text
}

// Local starts a cluster on this machine, and injects faults under load. The
// program must have called [local.Main].
func Local(ctx context.Context, o Options) (Result, error) {
	return runLocal(ctx, o, func(s *script) { s.play(o.Duration) })
}

func runLocal(ctx context.Context, o Options, faults func(*script)) (Result, error) {
	return runLayout(ctx, o, o.layout(), faults)
}

func (o *Options) layout() protocol.Layout {
	groups := 2 + o.Rate/paymentsPerGroup
	return protocol.Layout{Validators: 1, Checkers: cluster.DefaultCheckers, Coordinators: groups, Shards: groups, PartBits: 4}
}

func runLayout(ctx context.Context, o Options, layout protocol.Layout, faults func(*script)) (Result, error) {
	rng := rand.New(rand.NewPCG(o.Seed, 1))
	c, err := startLocal(ctx, o, layout, pick(rng, []cluster.Placement{cluster.Gathered, cluster.Spread}))
	if err != nil {
		return Result{}, err
	}
	defer c.Close()

	s := &script{Cluster: c, ctx: ctx, rng: rng, say: o.say, kinds: minorityFaults}
	s.injector = &inject.Injector{Cluster: c, Random: rng, Fail: s.fail}
	r := &recording{Options: o, config: c.Config, doubtLimit: doubtLimit, clockSlack: 10 * time.Millisecond, patience: time.Minute}
	s.load, r.meanwhile = r, func() { faults(s) }
	result, err := r.record(ctx)
	if len(s.incidents) == 0 {
		s.awaitHealth()
		s.inspect()
	}
	result.Incidents = s.incidents
	result.Violations += len(s.incidents)
	return result, err
}

func startLocal(ctx context.Context, o Options, layout protocol.Layout, placement cluster.Placement) (*local.Cluster, error) {
	o.say("seed %d: starting %d coordinators and %d shards, leaders %s, in %s", o.Seed, layout.Coordinators, layout.Shards, placement, o.Dir)
	ctx, cancel := context.WithTimeout(ctx, rejoinLimit)
	defer cancel()
	return local.Start(ctx, local.Options{
		Dir:     filepath.Join(o.Dir, "cluster"),
		Network: wan.Reference,
		Anchors: o.Anchors,
		Plan: cluster.Plan{
			Layout:                 layout,
			AdmissionWindowSeconds: admissionWindowSeconds,
			OutcomeBucketSeconds:   outcomeBucketSeconds,
			Leaders:                cluster.Leaders{Placement: placement, Ranking: cluster.DefaultRanking},
			Tunables:               cluster.Tunables{LogKeptBytes: logKeptBytes},
		},
	})
}

// Existing plays the load against a cluster whose faults come from outside. Nobody
// else may pay meanwhile, since the audits are compared with the history.
//
// It cannot know when a majority is there, only which nodes answer it. So it
// reports the longest doubt by that measure, but does not judge it.
func Existing(ctx context.Context, o Options, c *cluster.Cluster) (Result, error) {
	o.say("seed %d: recording in %s", o.Seed, o.Dir)
	observer, err := newObserver(c, o.say)
	if err != nil {
		return Result{}, err
	}
	defer observer.admin.Close()

	r := &recording{Options: o, config: c, doubtLimit: math.MaxInt64, clockSlack: time.Second, patience: 5 * time.Minute}
	r.meanwhile = func() {
		ctx, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		observer.watch(ctx, r.history)
	}
	return r.record(ctx)
}

// InTempDir calls run with a new directory, which it keeps only if the run fails.
func InTempDir(o Options, run func(Options) (Result, error)) (result Result, err error) {
	if o.Dir, err = os.MkdirTemp("", "kestrel-chaos-"); err != nil {
		return result, err
	}
	if result, err = run(o); err != nil && !errors.Is(err, context.Canceled) || result.Violations > 0 {
		o.say("the history and logs are kept in %s", o.Dir)
		return result, err
	}
	return result, errors.Join(err, os.RemoveAll(o.Dir))
}
