package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/lab/local"
	"kestrel.example/kestrel/internal/ops/health"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// rejoinLimit is how long a repaired replica may take to vote again.
	rejoinLimit = time.Minute
)

// outages stop a victim and leave its disk alone, so any number of sites may suffer them.
var outages = []fault.Kind{fault.Kill, fault.Vanish, fault.Pause, fault.Isolate}

// faults befall two sites at most.
var faults = append([]fault.Kind{
	fault.Stop, fault.DropSent, fault.DropReceived, fault.CutLink, fault.Flap, fault.LoseReplies,
	fault.BreakConnections, fault.Wipe, fault.Damage, fault.RestoreBackup, fault.RollBack,
}, outages...)

// A nemesis injects faults in episodes. Each starts from a cluster in which every
// replica votes, so that no more than two sites ever have a bad disk at once.
//
// A fault that leaves a majority is not repaired until the payments sent under it
// are answered. A cluster that only recovers once it is healed therefore fails.
type nemesis struct {
	*local.Cluster
	ctx      context.Context
	rng      *rand.Rand
	injector *inject.Injector
	load     *recording
	say      func(format string, args ...any)
	// incidents are failures that no client could see.
	incidents []string
}

func (n *nemesis) fail(err error) {
	if err != nil && n.ctx.Err() == nil {
		n.say("FAILED: %v", err)
		n.incidents = append(n.incidents, err.Error())
	}
}

// rage plays episodes for a time, or until the first incident. It deals them from
// a shuffled deck, so that a run of two minutes or so meets every kind.
func (n *nemesis) rage(d time.Duration) {
	deck := []func(){n.thirdRestarts, n.oneGroupStalls, n.majorityLost, n.majorityLost, n.blackout}
	for _, f := range faults {
		deck = append(deck, func() { n.minority(f) })
	}
	for end := time.Now().Add(d); ; {
		for _, i := range n.rng.Perm(len(deck)) {
			if time.Now().After(end) || len(n.incidents) > 0 || n.ctx.Err() != nil {
				return
			}
			deck[i]()
			n.awaitHealth()
		}
	}
}

// minority strikes one site or two. The second victim is chosen after the first
// has fallen, and so is often its successor in the middle of taking over.
func (n *nemesis) minority(kind fault.Kind) {
	first := n.aim()
	repairs := []func(){n.strike(kind, first)}
	if n.rng.IntN(4) > 0 {
		sleep.For(n.ctx, time.Duration(n.rng.IntN(3))*500*time.Millisecond)
		repairs = append(repairs, n.strike(pick(n.rng, faults), n.aim(first.Site)))
	}
	n.endure()
	for _, i := range n.rng.Perm(len(repairs)) {
		repairs[i]()
		if n.rng.IntN(2) == 0 {
			n.endure()
		}
	}
}

// thirdRestarts kills and restarts a site while two are out.
func (n *nemesis) thirdRestarts() {
	sites := n.sites()
	repairs := n.strikeAll(outages, sites[:2])
	n.endure()
	n.load.history.Majority(check.Uncertain)
	n.majorityReturns(n.strikeAll([]fault.Kind{fault.Kill, fault.Stop}, sites[2:3]))
	repairAll(repairs)
}

// oneGroupStalls takes three replicas from one coordinator or shard.
func (n *nemesis) oneGroupStalls() {
	group := pick(n.rng, n.Config.Layout().Nodes(protocol.Coordinator, protocol.Shard))
	var replicas []inject.Target
	for _, site := range n.sites()[:protocol.Majority] {
		replicas = append(replicas, inject.Node(group.At(site.Site)))
	}
	n.load.history.Majority(check.Uncertain)
	repairs := n.strikeAll(outages, replicas)
	n.injector.Linger(n.ctx)
	n.injector.Linger(n.ctx)
	n.majorityReturns(repairs[:1])
	repairAll(repairs[1:])
}

// majorityLost puts three sites out, and brings one back.
func (n *nemesis) majorityLost() { n.loseMajority(outages, protocol.Majority) }

// blackout kills all five sites, and brings three back.
func (n *nemesis) blackout() { n.loseMajority([]fault.Kind{fault.Vanish}, protocol.Sites) }

func (n *nemesis) loseMajority(kinds []fault.Kind, sites int) {
	const spare = protocol.Sites - protocol.Majority
	n.load.history.Majority(check.Uncertain)
	repairs := n.strikeAll(kinds, n.sites()[:sites])
	sleep.For(n.ctx, inject.SignalTime)
	n.load.history.Majority(check.Lost)
	n.injector.Linger(n.ctx)
	n.injector.Linger(n.ctx)
	n.load.history.Majority(check.Uncertain)
	n.rng.Shuffle(sites, func(i, j int) { repairs[i], repairs[j] = repairs[j], repairs[i] })
	n.majorityReturns(repairs[spare:])
	repairAll(repairs[:spare])
}

// majorityReturns makes the repairs that give every group a bare majority.
func (n *nemesis) majorityReturns(repairs []func()) {
	repairAll(repairs)
	n.load.history.Majority(check.Held)
	n.say("the majority is back")
	n.catchUp()
}

func (n *nemesis) strike(kind fault.Kind, t inject.Target) (repair func()) {
	note := string(kind) + " " + t.Name
	n.say("%s", note)
	n.load.history.Fault(note)
	undo := n.injector.Start(n.ctx, fault.Full(kind), t)
	return func() {
		n.say("undo: %s", note)
		undo()
	}
}

func (n *nemesis) strikeAll(kinds []fault.Kind, targets []inject.Target) (repairs []func()) {
	for _, t := range targets {
		repairs = append(repairs, n.strike(pick(n.rng, kinds), t))
	}
	return repairs
}

func repairAll(repairs []func()) {
	for _, repair := range repairs {
		repair()
	}
}

func (n *nemesis) endure() {
	n.injector.Linger(n.ctx)
	n.catchUp()
}

// catchUp waits for the answers to all that has been sent. It gives up only once
// the history is sure to show that they came too late.
func (n *nemesis) catchUp() {
	ctx, cancel := context.WithTimeout(n.ctx, doubtLimit+time.Second)
	defer cancel()
	start := time.Now()
	n.load.loop.awaitAnswers(ctx)
	n.sayIfSlow("the answers", start)
}

func (n *nemesis) sayIfSlow(what string, start time.Time) {
	if took := time.Since(start); took > settledWithin {
		n.say("%s took %v", what, took.Round(time.Millisecond))
	}
}

// awaitHealth waits until every replica votes again.
func (n *nemesis) awaitHealth() {
	ctx, cancel := context.WithTimeout(n.ctx, rejoinLimit)
	defer cancel()
	start := time.Now()
	err := n.WaitReady(ctx)
	n.sayIfSlow("rejoining", start)
	crashes := n.Crashes()
	for _, crash := range crashes {
		n.fail(crash)
	}
	if len(crashes) == 0 {
		n.fail(err)
	}
}

// inspect checks that an idle cluster holds nothing: no lock, no staged output and
// no open batch, on any replica, and that no replica differs from its peers.
func (n *nemesis) inspect() {
	ctx, cancel := context.WithTimeout(n.ctx, doubtLimit)
	defer cancel()
	for {
		err := leftovers(n.Reports(n.ctx), len(n.Config.AllNodes()))
		if err == nil || !sleep.For(ctx, pollEvery) {
			n.fail(err)
			return
		}
	}
}

func leftovers(reports []health.Report, nodes int) error {
	for _, r := range reports {
		switch {
		case r.Replica != nil && r.Replica.Diverged:
			return fmt.Errorf("%s differs from its peers", r.Node)
		case r.Shard != nil && r.Shard.Held > 0:
			return fmt.Errorf("%s still has %d hashes locked or staged", r.Node, r.Shard.Held)
		case r.Coordinator != nil && r.Coordinator.InDoubt+r.Coordinator.OpenBatches > 0:
			return fmt.Errorf("%s still has %d payments in doubt and %d open batches", r.Node, r.Coordinator.InDoubt, r.Coordinator.OpenBatches)
		}
	}
	if len(reports) < nodes {
		return fmt.Errorf("only %d of %d nodes answer at the end", len(reports), nodes)
	}
	return nil
}

// aim picks a leader, a leader's whole site or any site, away from some sites.
func (n *nemesis) aim(spared ...protocol.Site) inject.Target {
	sites := slices.DeleteFunc(n.sites(), func(t inject.Target) bool { return slices.Contains(spared, t.Site) })
	leaders := slices.DeleteFunc(n.leaders(), func(l protocol.Node) bool { return slices.Contains(spared, l.Site) })
	// Both are drawn whoever leads, so that the seed alone decides the faults to come.
	choice, draw := n.rng.IntN(4), n.rng.Uint32()
	switch {
	case choice == 0 || len(leaders) == 0:
		return sites[draw%uint32(len(sites))]
	case choice == 1:
		return n.injector.Site(leaders[draw%uint32(len(leaders))].Site)
	}
	return inject.Node(leaders[draw%uint32(len(leaders))])
}

// leaders does not wait for a paused node to report.
func (n *nemesis) leaders() []protocol.Node {
	ctx, cancel := context.WithTimeout(n.ctx, inject.SignalTime)
	defer cancel()
	return n.Leaders(ctx)
}

// sites returns all five sites in a random order.
func (n *nemesis) sites() (sites []inject.Target) {
	for _, site := range n.rng.Perm(protocol.Sites) {
		sites = append(sites, n.injector.Site(protocol.Site(site)))
	}
	return sites
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
