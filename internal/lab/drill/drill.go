// Package drill destroys a real cluster under load, restores it with the operator's own commands, and checks every answer that its clients ever held.
//
// The checks use nothing of the restore's code. They go by the bytes that the clients sent, and by what the two clusters answered.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// The disasters.
const (
	ThreeDisks = "three-disks" // of one group
	ThreeSites = "three-sites"
	FiveSites  = "five-sites"
)

// Disasters lists them.
var Disasters = []string{ThreeDisks, ThreeSites, FiveSites}

const (
	// patience bounds each wait for the cluster.
	patience  = 3 * time.Minute
	pollEvery = 100 * time.Millisecond
	// deliberation is the time from the disaster until the operator acts, in which the load goes on. The clients' journals then have all that is unanswered.
	deliberation = 3 * time.Second
	// loadAfter is how long the restored cluster is paid through.
	loadAfter = 2 * time.Second
	// outcomeBucketSeconds is so short that a run of seconds seals outcomes.
	outcomeBucketSeconds = 2
	// paymentsPerGroup is the rate for which the cluster gets another group of each kind.
	paymentsPerGroup = 50_000
)

// Options describe a drill.
type Options struct {
	Rate     int
	Coins    int64         // by default, enough for the rate
	Duration time.Duration // of the load before the disaster, which is longer if the backup has no base by then
	Seed     uint64
	Disaster string // by default, drawn from the seed
	NoClaims bool
	// WindowSeconds is the cluster's admission window, which each restore waits out. By default it is that of `kestrel init`.
	WindowSeconds int64
	Store         string // under which the backups go, like s3://BUCKET; by default, Dir
	// Tests may act at three points. Before runs beside the load, once the backup has a base, and the disaster waits for it.
	// Fetched runs before the new cluster starts, and After once it has been checked.
	Before, Fetched, After func(context.Context, *local.Cluster) error
	// Again is how many more times the restored cluster is destroyed and restored.
	Again    int
	Dir      string
	Progress io.Writer
}

// A Result is the verdict on a drill.
type Result struct {
	Seed      uint64 `json:"seed"`
	Disaster  string `json:"disaster"`
	Confirmed int    `json:"confirmed"` // before the disaster
	Lost      int    `json:"lost"`      // of those
	// LostS is how long before the disaster the first lost payment was confirmed.
	LostS          float64  `json:"lost_s"`
	RedoneOnClaims int      `json:"redone_on_claims"`
	ConfirmedAfter int      `json:"confirmed_after"`
	WrongAnswers   int      `json:"wrong_answers"`
	Examples       []string `json:"examples,omitempty"` // of those
	AuditBalanced  bool     `json:"audit_balanced"`
	// RestoreS is from the operator's first command until the new cluster is ready.
	RestoreS float64 `json:"restore_s"`
}

func (r Result) String() string {
	text := fmt.Sprintf("seed %d, %s: %d confirmed, %d lost, %d redone on claims, %d confirmed afterwards, %d wrong answers, audit balanced: %t, restored in %.1f s",
		r.Seed, r.Disaster, r.Confirmed, r.Lost, r.RedoneOnClaims, r.ConfirmedAfter, r.WrongAnswers, r.AuditBalanced, r.RestoreS)
	for _, example := range r.Examples {
		text += "\nwrong: " + example
	}
	return text
}

type drill struct {
	Options
	Result
	random  *rand.Rand
	cluster *local.Cluster
	load    *load
}

func (d *drill) say(format string, args ...any) {
	fmt.Fprintf(d.Progress, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// Restore runs a drill. The program must have called [local.Main].
func Restore(ctx context.Context, o Options) (_ Result, err error) {
	d := &drill{Options: o, random: rand.New(rand.NewPCG(o.Seed, 2))}
	d.Result = Result{Seed: o.Seed, Disaster: cmp.Or(o.Disaster, Disasters[o.Seed%uint64(len(Disasters))])}
	if !slices.Contains(Disasters, d.Result.Disaster) {
		return d.Result, fmt.Errorf("%q is not one of the disasters %v", o.Disaster, Disasters)
	}
	population, err := fund.NewPopulation(fund.Plan{Seed: o.Seed, Coins: cmp.Or(o.Coins, max(fund.MinCoins, int64(2*coinSeconds*o.Rate)))})
	if err != nil {
		return d.Result, err
	}
	if d.cluster, err = d.start(ctx, population.Plan); err != nil {
		return d.Result, err
	}
	defer d.cluster.Close()
	if d.load, err = newLoad(ctx, d.cluster.Config, population, o.Rate, filepath.Join(o.Dir, "journal")); err != nil {
		return d.Result, err
	}
	defer d.load.close()
	for round := range 1 + o.Again {
		if err := d.round(ctx, fmt.Sprint("restore-", round+1)); err != nil {
			return d.Result, errors.Join(append(d.cluster.Crashes(), err)...)
		}
	}
	d.say("checking every answer")
	err = d.load.answers.check(ctx, d.load.providers[0], d.load.auditor, population.Plan, &d.Result)
	if d.Lost > 0 && !o.NoClaims {
		d.wrong("%d confirmed payments are lost, though all were claimed", d.Lost)
	}
	if err == nil && o.After != nil {
		err = o.After(ctx, d.cluster)
	}
	return d.Result, errors.Join(append(d.cluster.Crashes(), err)...)
}

func (d *drill) start(ctx context.Context, funding fund.Plan) (*local.Cluster, error) {
	groups := 2 + d.Rate/paymentsPerGroup
	d.say("seed %d: starting %d coordinators and %d shards, with %d coins, in %s", d.Options.Seed, groups, groups, funding.Coins, d.Dir)
	starting, cancel := context.WithCancel(ctx)
	defer cancel()
	return local.Start(starting, local.Options{
		Dir: filepath.Join(d.Dir, "cluster"), Network: wan.Reference,
		Plan: cluster.Plan{
			Layout:                 protocol.Layout{Validators: groups - 1, Coordinators: groups, Shards: groups, PartBits: partBitsFor(funding.Coins)},
			AdmissionWindowSeconds: d.WindowSeconds, OutcomeBucketSeconds: outcomeBucketSeconds,
		},
		Prepare: func(c *cluster.Cluster) error {
			defer time.AfterFunc(patience, cancel)
			if err := fund.Declare(c, funding); err != nil {
				return err
			}
			return fund.Write(ctx, c, c.Layout().Nodes(protocol.Shard), io.Discard)
		},
	})
}

func partBitsFor(coins int64) int { return min(max(bits.Len64(uint64(coins>>14)), 4), 16) }

// round takes a backup under load, destroys the cluster, restores it, and pays through the new one.
func (d *drill) round(ctx context.Context, name string) error {
	op := &operator{drill: d, dir: filepath.Join(d.Dir, name), store: cmp.Or(d.Store, d.Dir) + "/" + name + "/backup"}
	if err := cmp.Or(os.MkdirAll(op.dir, 0o700), op.issueBackupCredential(ctx)); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	backingUp, killBackup := context.WithCancel(ctx)
	defer killBackup()
	running.Go(func() {
		if _, err := d.cluster.Kestrel(backingUp, "backup", "run", "--to", op.store, "--mount-point", "/"); backingUp.Err() == nil {
			d.say("the backup has ended: %v", err)
		}
	})
	d.say("paying, and backing up")
	d.load.paying.Store(true)
	least := time.Now().Add(d.Duration)
	err := await(ctx, "a base", func() bool {
		_, err := d.cluster.Kestrel(ctx, "backup", "status", "--from", op.store)
		return err == nil || !sleep.For(ctx, time.Second/2)
	})
	if err == nil && d.Before != nil {
		err, d.Before = d.Before(ctx, d.cluster), nil
	}
	// The random part puts the disaster anywhere between two runs of the backup.
	if !sleep.For(ctx, max(time.Until(least), d.Duration/4)+time.Duration(d.random.Int64N(int64(time.Second)))) || err != nil {
		return cmp.Or(err, ctx.Err())
	}
	killBackup()
	if err := d.strike(op); err != nil {
		return err
	}
	sleep.For(ctx, deliberation)
	d.load.paying.Store(false)

	began := time.Now()
	if err := op.restore(ctx); err != nil {
		return err
	}
	d.RestoreS = max(d.RestoreS, time.Since(began).Round(10*time.Millisecond).Seconds())
	d.say("restored: paying again")
	if err := await(ctx, "the clients to follow the new cluster's clock", func() bool { return d.load.follows(op.logTime) }); err != nil {
		return err
	}
	before := d.load.answers.confirmedSinceRestore()
	d.load.paying.Store(true)
	sleep.For(ctx, loadAfter)
	err = await(ctx, "a confirmation", func() bool { return d.load.answers.confirmedSinceRestore() > before })
	d.load.paying.Store(false)
	return cmp.Or(err, await(ctx, "every payment's answer", d.load.idle))
}

func await(ctx context.Context, what string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !condition() {
		if !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

// strike kills nodes, and destroys their disks. A site loses its nodes' credentials too.
func (d *drill) strike(op *operator) (err error) {
	c := d.cluster
	var sites []protocol.Site
	for _, site := range d.random.Perm(protocol.Sites) {
		if len(sites) < protocol.Majority || d.Result.Disaster == FiveSites {
			sites = append(sites, protocol.Site(site))
		}
	}
	victims := c.At(sites...)
	if d.Result.Disaster == ThreeDisks {
		replicas := c.Config.NodesOf(protocol.Coordinator, protocol.Shard)
		one := replicas[d.random.IntN(len(replicas))]
		victims = slices.DeleteFunc(victims, func(n protocol.Node) bool { return n != one.At(n.Site) })
		d.say("destroying the disks of %v", victims)
	} else {
		op.destroyed = sites
		d.say("destroying sites %v", sites)
	}
	d.load.answers.noteDisaster()
	c.Kill(victims...)
	for _, node := range victims {
		path := c.Config.DataDir(node)
		if op.destroyed != nil {
			path = filepath.Dir(path)
		}
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
