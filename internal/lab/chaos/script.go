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
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// rejoinLimit is how long a repaired replica may take to vote again.
	rejoinLimit = time.Minute
	// changesInRound is how many of a round's episodes change the cluster.
	changesInRound = 4
)

// outages stop a victim and leave its disk alone, so any number of sites may suffer them.
var outages = []fault.Kind{fault.Kill, fault.Vanish, fault.Pause, fault.Isolate}

// minorityFaults happen at two sites at most.
var minorityFaults = append([]fault.Kind{
	fault.Stop, fault.DropSent, fault.DropReceived, fault.CutLink, fault.Flap, fault.LoseReplies,
	fault.BreakConnections, fault.Wipe, fault.Damage, fault.RestoreBackup, fault.RollBack,
	fault.CutOff, fault.Late, fault.Thin, fault.Mute, fault.BlackHole, fault.Stutter,
}, outages...)

// A script injects faults in episodes. Each starts from a cluster in which every
// replica votes, so that no more than two sites ever have a bad disk at once.
//
// A fault that leaves a majority is not repaired until the payments sent under it
// are answered. A cluster that only recovers once it is healed therefore fails.
type script struct {
	*local.Cluster
	ctx      context.Context
	rng      *rand.Rand
	kinds    []fault.Kind
	injector *inject.Injector
	load     *recording
	say      func(format string, args ...any)
	// incidents are failures that no client could see.
	incidents []string
}

func (s *script) fail(err error) {
	if err != nil && s.ctx.Err() == nil {
		s.say("FAILED: %v", err)
		s.incidents = append(s.incidents, err.Error())
	}
}

// play plays episodes for a time, or until the first incident. It takes them in
// shuffled rounds, so that a run of three minutes or so meets every kind.
func (s *script) play(d time.Duration) {
	round := []func(){s.thirdRestarts, s.oneGroupStalls, s.majorityLost, s.majorityLost, s.blackout, s.changeProviderAmidFaults}
	for _, episode := range slices.Concat(recoveries, scarcities) {
		round = append(round, func() { episode(s) })
	}
	for range changesInRound {
		round = append(round, s.changeAmidFaults)
	}
	for _, f := range s.kinds {
		round = append(round, func() { s.minority(f) })
	}
	for end := time.Now().Add(d); ; {
		for _, i := range s.rng.Perm(len(round)) {
			if time.Now().After(end) || len(s.incidents) > 0 || s.ctx.Err() != nil {
				return
			}
			round[i]()
			s.awaitHealth()
		}
	}
}

// minority makes faults at one site or two. The second victim is chosen after the first
// has failed, and so is often its successor in the middle of taking over.
func (s *script) minority(kind fault.Kind) {
	first := s.chooseTarget()
	repairs := []func(){s.begin(kind, first)}
	if s.rng.IntN(4) > 0 {
		sleep.For(s.ctx, time.Duration(s.rng.IntN(3))*500*time.Millisecond)
		repairs = append(repairs, s.begin(pick(s.rng, s.kinds), s.chooseTarget(first.Site)))
	}
	s.holdFaults()
	for _, i := range s.rng.Perm(len(repairs)) {
		repairs[i]()
		if s.rng.IntN(2) == 0 {
			s.holdFaults()
		}
	}
}

// thirdRestarts kills and restarts a site while two are out.
func (s *script) thirdRestarts() {
	sites := s.sites()
	repairs := s.beginAll(outages, sites[:2])
	s.holdFaults()
	s.load.history.Majority(check.Uncertain)
	s.majorityReturns(s.beginAll([]fault.Kind{fault.Kill, fault.Stop}, sites[2:3]))
	repairAll(repairs)
}

// oneGroupStalls takes three replicas from one coordinator or shard.
func (s *script) oneGroupStalls() {
	group := pick(s.rng, s.Config.NodesOf(protocol.Coordinator, protocol.Shard))
	var replicas []inject.Target
	for _, site := range s.sites()[:protocol.Majority] {
		replicas = append(replicas, inject.Node(group.At(site.Site)))
	}
	s.load.history.Majority(check.Uncertain)
	repairs := s.beginAll(outages, replicas)
	s.injector.Linger(s.ctx)
	s.injector.Linger(s.ctx)
	s.majorityReturns(repairs[:1])
	repairAll(repairs[1:])
}

// majorityLost puts three sites out, and brings one back.
func (s *script) majorityLost() { s.loseMajority(outages, protocol.Majority) }

// blackout kills all five sites, and brings three back.
func (s *script) blackout() { s.loseMajority([]fault.Kind{fault.Vanish}, protocol.Sites) }

func (s *script) loseMajority(kinds []fault.Kind, sites int) {
	const spare = protocol.Sites - protocol.Majority
	s.load.history.Majority(check.Uncertain)
	repairs := s.beginAll(kinds, s.sites()[:sites])
	sleep.For(s.ctx, inject.SignalTime)
	s.load.history.Majority(check.Lost)
	s.injector.Linger(s.ctx)
	s.injector.Linger(s.ctx)
	s.load.history.Majority(check.Uncertain)
	s.rng.Shuffle(sites, func(i, j int) { repairs[i], repairs[j] = repairs[j], repairs[i] })
	s.majorityReturns(repairs[spare:])
	repairAll(repairs[:spare])
}

// majorityReturns makes the repairs that give every group a bare majority.
func (s *script) majorityReturns(repairs []func()) {
	repairAll(repairs)
	s.load.history.Majority(check.Held)
	s.say("the majority is back")
	defer s.onCall()()
	s.awaitAnswers()
}

func (s *script) begin(kind fault.Kind, t inject.Target) (repair func()) {
	note := string(kind) + " " + t.Name
	s.load.noteFault(note)
	undo := s.injector.Start(s.ctx, fault.Full(kind), t)
	return func() {
		s.say("undo: %s", note)
		undo()
	}
}

func (s *script) beginAll(kinds []fault.Kind, targets []inject.Target) (repairs []func()) {
	for _, t := range targets {
		repairs = append(repairs, s.begin(pick(s.rng, kinds), t))
	}
	return repairs
}

func repairAll(repairs []func()) {
	for _, repair := range repairs {
		repair()
	}
}

func (s *script) holdFaults() {
	s.injector.Linger(s.ctx)
	s.awaitAnswers()
}

// awaitAnswers waits for the answers to all that has been sent. It gives up only once
// the history is sure to show that they came too late.
func (s *script) awaitAnswers() {
	ctx, cancel := context.WithTimeout(s.ctx, doubtLimit+time.Second)
	defer cancel()
	start := time.Now()
	s.load.loop.awaitAnswers(ctx)
	s.sayIfSlow("the answers", start)
}

func (s *script) sayIfSlow(what string, start time.Time) {
	if took := time.Since(start); took > settledWithin {
		s.say("%s took %v", what, took.Round(time.Millisecond))
	}
}

// awaitHealth waits until every replica votes again.
func (s *script) awaitHealth() {
	ctx, cancel := context.WithTimeout(s.ctx, rejoinLimit)
	defer cancel()
	start := time.Now()
	err := s.WaitReady(ctx)
	s.sayIfSlow("rejoining", start)
	crashes := s.Crashes()
	for _, crash := range crashes {
		s.fail(crash)
	}
	if len(crashes) == 0 {
		s.fail(err)
	}
}

// inspect checks that an idle cluster holds nothing: no lock, no staged output and
// no open batch, on any replica, and that no replica differs from its peers.
func (s *script) inspect() {
	ctx, cancel := context.WithTimeout(s.ctx, doubtLimit)
	defer cancel()
	for {
		err := leftovers(s.Reports(s.ctx), len(s.Config.AllNodes()))
		if err == nil || !sleep.For(ctx, pollEvery) {
			s.fail(err)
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

// chooseTarget picks a leader, a leader's whole site or any site, away from some sites.
func (s *script) chooseTarget(spared ...protocol.Site) inject.Target {
	sites := slices.DeleteFunc(s.sites(), func(t inject.Target) bool { return slices.Contains(spared, t.Site) })
	leaders := slices.DeleteFunc(s.leaders(), func(l protocol.Node) bool { return slices.Contains(spared, l.Site) })
	// Both are drawn whoever leads, so that the seed alone decides the faults to come.
	choice, draw := s.rng.IntN(4), s.rng.Uint32()
	switch {
	case choice == 0 || len(leaders) == 0:
		return sites[draw%uint32(len(sites))]
	case choice == 1:
		return s.injector.Site(leaders[draw%uint32(len(leaders))].Site)
	}
	return inject.Node(leaders[draw%uint32(len(leaders))])
}

// leaders does not wait for a paused node to report.
func (s *script) leaders() []protocol.Node {
	ctx, cancel := context.WithTimeout(s.ctx, inject.SignalTime)
	defer cancel()
	return s.Leaders(ctx)
}

// sites returns all five sites in a random order.
func (s *script) sites() (sites []inject.Target) {
	for _, site := range s.rng.Perm(protocol.Sites) {
		sites = append(sites, s.injector.Site(protocol.Site(site)))
	}
	return sites
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
