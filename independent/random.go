package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A drawing is one fault that was drawn at random. It lasts until ctx ends.
type drawing struct {
	cluster  *local
	badDisks chan struct{}
	ctx      context.Context
	rng      *rand.Rand
	site     string // the site at fault
	others   string // the rest, in random order
}

// A faultKind harms only its site, or links that have an end there.
type faultKind struct {
	name   string
	inject func(drawing)
}

// kinds are the faults to draw from.
var kinds = []faultKind{
	{"killed", func(d drawing) { d.down(d.cluster.at(d.site)) }},
	{"partly killed", func(d drawing) { d.down(d.some()) }},
	{"silently gone", func(d drawing) { defer d.cluster.partition(d.site)(); d.down(d.cluster.at(d.site)) }},
	{"paused", func(d drawing) { d.paused(d.cluster.at(d.site)) }},
	{"partly paused", func(d drawing) { d.paused(d.some()) }},
	{"stuttering", func(d drawing) { d.flap(90, 10, d.pauseSite) }},
	{"paused every other second", func(d drawing) { d.flap(1000, 1000, d.pauseSite) }},
	{"restarting", drawing.restarting},
	{"wiped", func(d drawing) { d.spoiled(wipe) }},
	{"damaged", func(d drawing) { d.spoiled(damages[d.rng.IntN(len(damages))].spoil) }},
	{"cut off", func(d drawing) { d.until(d.cluster.partition(d.site)) }},
	{"cut off, with restarts inside", func(d drawing) { defer d.cluster.partition(d.site)(); d.restarting() }},
	{"cut from some", func(d drawing) { d.until(d.cutFromSome()) }},
	{"cut from some, with restarts inside", func(d drawing) { defer d.cutFromSome()(); d.restarting() }},
	{"unable to send", func(d drawing) { d.until(d.cluster.impair(cut, d.site, d.others)) }},
	{"unable to receive", func(d drawing) { d.until(d.cluster.impair(cut, d.others, d.site)) }},
	{"unable to send to some", func(d drawing) { d.until(d.cluster.impair(cut, d.site, d.few())) }},
	{"unable to receive from some", func(d drawing) { d.until(d.cluster.impair(cut, d.few(), d.site)) }},
	{"one-way to some, with restarts inside", func(d drawing) { defer d.cluster.impair(cut, d.few(), d.site)(); d.restarting() }},
	{"mute for 1.3 s in 5", func(d drawing) { d.flap(1300, 3700, func() func() { return d.cluster.impair(cut, d.site, d.others) }) }},
	{"losing large packets", func(d drawing) { d.until(d.cluster.impair(blackHole, d.site, d.others)) }},
	{"late", func(d drawing) { d.until(d.cluster.impair(late, d.site, d.others)) }},
	{"thin", func(d drawing) { d.until(d.cluster.impair(thin, d.site, d.others)) }},
	{"breaking connections", func(d drawing) { d.until(d.cluster.impair(resetting, d.site, d.others)) }},
}

// kindsInUpkeep are those of the plans in which the operator works. The others keep to kinds, so that a seed keeps its faults.
var kindsInUpkeep = slices.Concat(kinds, slices.Repeat([]faultKind{{"reverted", drawing.reverted}, {"cloned", drawing.cloned}}, 2))

// reverted may meet another fault that spoils the same disks, and what fails then is only more damage.
func (d drawing) reverted() {
	_ = reverted.backUp(d.cluster, d.site)
	sleep(d.ctx, between(d.rng, 500, 3000))
	d.spoiled(func(_ *rand.Rand, dir string) int {
		_ = restore(dir, true)
		return 0
	})
}

func (d drawing) cloned() {
	d.withBadDisks(func() {
		var all sync.WaitGroup
		for _, m := range d.cluster.replicas(d.site) {
			all.Go(func() { _, _ = d.cluster.runClone(d.ctx, m) }) // it may take the place of an original that is down
		}
		all.Wait()
	})
}

func (d drawing) until(repair func()) {
	<-d.ctx.Done()
	repair()
}

func (d drawing) few() string {
	few := d.others[:1+d.rng.IntN(3)]
	log.Printf("  site %s's faulty links are with %s", d.site, few)
	return few
}

func (d drawing) some() []*member {
	return slices.DeleteFunc(d.cluster.at(d.site), func(*member) bool { return d.rng.IntN(2) == 0 })
}

func (d drawing) cutFromSome() func() {
	few := d.few()
	return inTurn(d.cluster.impair(cut, d.site, few), d.cluster.impair(cut, few, d.site))
}

func (d drawing) pauseSite() (resume func()) { return d.cluster.pauseNow(d.cluster.at(d.site)) }

func (d drawing) down(members []*member)   { d.until(d.cluster.killNow(members)) }
func (d drawing) paused(members []*member) { d.until(d.cluster.pauseNow(members)) }

// flap turns a fault on and off, for so many milliseconds each.
func (d drawing) flap(on, off time.Duration, inject func() (repair func())) {
	defer d.cluster.record.harm(d.site)()
	for d.ctx.Err() == nil {
		repair := inject()
		sleep(d.ctx, on*time.Millisecond)
		repair()
		sleep(d.ctx, off*time.Millisecond)
	}
}

func (d drawing) restarting() {
	sleep(d.ctx, time.Duration(d.rng.IntN(2000))*time.Millisecond)
	d.flap(200, time.Duration(1000+d.rng.IntN(3000)), func() func() { return d.cluster.killNow(d.cluster.at(d.site)) })
}

// spoiled kills the site, and spoils its disks unless two sites have yet to mend theirs.
func (d drawing) spoiled(spoil func(*rand.Rand, string) int) {
	members := d.cluster.replicas(d.site)
	restart := d.cluster.killNow(members)
	if !d.withBadDisks(func() {
		for _, m := range members {
			spoil(d.rng, m.disk())
		}
		d.until(restart)
	}) {
		d.until(restart)
	}
}

// withBadDisks injects a fault after which the site must mend its disks, unless two sites have yet to mend theirs.
func (d drawing) withBadDisks(inject func()) (injected bool) {
	select {
	case d.badDisks <- struct{}{}:
	default:
		log.Printf("  site %s keeps its disks, since two have bad ones", d.site)
		return false
	}
	mended := d.cluster.record.harm(d.site)
	inject()
	go func() {
		if d.cluster.await(patience, func(s *status) bool { return s.ready(d.cluster.replicas(d.site)) }) == nil {
			mended()
			<-d.badDisks
		}
	}()
	return true
}

// draw begins a fault at a site, which lasts until ctx ends.
func (s *stage) draw(ctx context.Context, rng *rand.Rand, site byte, running *sync.WaitGroup) {
	kind := s.kinds[rng.IntN(len(s.kinds))]
	d := drawing{cluster: s.cluster, badDisks: s.badDisks, ctx: ctx, site: string(site)}
	d.rng, d.others = rand.New(rand.NewPCG(rng.Uint64(), 0)), shuffled(rng, except(sites, d.site))
	running.Go(func() { s.cluster.during(drawn, fmt.Sprintf("site %c %s", site, kind.name), func() { kind.inject(d) }) })
}

func shuffled(rng *rand.Rand, sites string) string {
	order := []byte(sites)
	rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	return string(order)
}

// storm draws overlapping faults at the given sites until ctx ends, and returns once all are repaired.
// Half of them strike whichever of those sites leads most.
func (s *stage) storm(ctx context.Context, rng *rand.Rand, victims string, meanGap time.Duration) {
	var running sync.WaitGroup
	for ctx.Err() == nil {
		order := shuffled(rng, victims)
		if rng.IntN(2) == 0 {
			order = s.cluster.byLeaders(order)
		}
		lasting, cancel := context.WithTimeout(ctx, time.Duration(1000+rng.IntN(13_000))*time.Millisecond)
		defer cancel()
		s.draw(lasting, rng, order[0], &running)
		sleep(ctx, time.Duration(rng.Int64N(int64(2*meanGap))))
	}
	running.Wait()
}

// randomFaults is a spell of overlapping faults, at the two sites that lead most or at all five.
func (s *injector) randomFaults(sites int) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(s.ctx, 5*s.hold)
		defer cancel()
		s.storm(ctx, s.fork(), s.ranked()[:sites], 3*time.Second)
		return nil
	}
}

// twoFaultySites gives a fault to the site that leads, and soon another to whichever of the rest then leads most.
func (s *injector) twoFaultySites(ctx context.Context, running *sync.WaitGroup) {
	first := s.ranked()[:1]
	s.draw(ctx, s.rng, first[0], running)
	sleep(ctx, time.Duration(s.rng.IntN(4000))*time.Millisecond)
	s.draw(ctx, s.rng, except(s.ranked(), first)[0], running)
}

// lastingFaults holds two faults for twice as long as three sound sites may take to settle a payment.
func (s *injector) lastingFaults() error {
	var running sync.WaitGroup
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Duration(soundLimit)+2*time.Second)
	defer cancel()
	s.twoFaultySites(ctx, &running)
	running.Wait()
	return nil
}

// faultsForGood are not repaired, so the load drains and the final reads are made under them.
func (s *injector) faultsForGood() {
	s.twoFaultySites(s.ctx, &s.unrepaired)
	sleep(s.ctx, time.Duration(doubtLimit))
}
