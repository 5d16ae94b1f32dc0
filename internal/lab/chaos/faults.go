package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/wan"
	"kestrel.example/kestrel/internal/protocol"
)

// A target is some nodes of one site.
type target struct {
	name  string
	site  protocol.Site
	nodes []protocol.Node
}

func (t target) party() wan.Party { return wan.Nodes(t.nodes...) }

// A fault is something that can befall a target, until it is repaired.
type fault struct {
	name   string
	strike func(*nemesis, target) (repair func())
}

// These stop a target and leave its disk alone, so any number of sites may suffer them.
var (
	kill   = fault{"kill", (*nemesis).kill}
	vanish = fault{"silently kill", (*nemesis).vanish}
	pause  = fault{"pause", (*nemesis).pause}
	cutOff = fault{"cut off", func(n *nemesis, t target) func() { return n.WAN.Isolate(t.party()) }}

	outages = []fault{kill, vanish, pause, cutOff}
)

var stop = fault{"stop", (*nemesis).stop}

// faults befall two sites at most.
var faults = append([]fault{
	stop,
	{"mute", func(n *nemesis, t target) func() { return n.WAN.Cut(t.party(), t.party().Others()) }},
	{"deafen", func(n *nemesis, t target) func() { return n.WAN.Cut(t.party().Others(), t.party()) }},
	{"cut one link of", (*nemesis).cutOneLink},
	{"flap", (*nemesis).flap},
	{"lose the replies of", (*nemesis).loseReplies},
	{"break the connections of", (*nemesis).breakConnections},
	{"wipe", func(n *nemesis, t target) func() { return n.withDisks(t, wipe) }},
	{"damage", (*nemesis).damage},
	{"restore a backup of", func(n *nemesis, t target) func() { return n.revert(t, image.restore) }},
	{"roll back", func(n *nemesis, t target) func() { return n.revert(t, image.rollBack) }},
}, outages...)

func (n *nemesis) restarter(t target) func() { return func() { n.fail(n.Restart(t.nodes...)) } }

func (n *nemesis) kill(t target) func() {
	n.Kill(t.nodes...)
	return n.restarter(t)
}

func (n *nemesis) stop(t target) func() {
	n.Stop(t.nodes...)
	return n.restarter(t)
}

// vanish kills a target without its peers seeing a connection close.
func (n *nemesis) vanish(t target) func() {
	heal := n.WAN.Isolate(t.party())
	restart := n.kill(t)
	return func() {
		heal()
		restart()
	}
}

func (n *nemesis) pause(t target) func() {
	n.Pause(t.nodes...)
	return func() { n.Resume(t.nodes...) }
}

// cutOneLink stops what a target sends to one other site, so that a leader may
// keep its majority and yet be unable to reach another group's leader.
func (n *nemesis) cutOneLink(t target) func() {
	other := (t.site + 1 + protocol.Site(n.rng.IntN(protocol.Sites-1))) % protocol.Sites
	return n.WAN.Cut(t.party(), wan.Sites(other))
}

// repeat does something at random intervals of up to gap, until it is repaired.
func (n *nemesis) repeat(gap time.Duration, step func(wait func())) (repair func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	rng := rand.New(rand.NewPCG(n.rng.Uint64(), 0))
	wait := func() { sleep.For(ctx, time.Duration(rng.Int64N(int64(gap)))) }
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; wait() {
			step(wait)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// flap comes and goes about as fast as a failure is detected.
func (n *nemesis) flap(t target) func() {
	return n.repeat(1200*time.Millisecond, func(wait func()) {
		defer n.WAN.Isolate(t.party())()
		wait()
	})
}

// loseReplies lets payments in, and destroys the answers on their way out.
func (n *nemesis) loseReplies(t target) func() {
	site := wan.Sites(t.site)
	return n.repeat(time.Second, func(wait func()) {
		defer n.WAN.Cut(site, wan.Callers)()
		wait()
		n.WAN.Break(site, wan.Callers)
	})
}

func (n *nemesis) breakConnections(t target) func() {
	return n.repeat(time.Second, func(func()) { n.WAN.Break(t.party(), t.party().Others()) })
}

// eachDisk does something to the data directory of each of a target's replicas.
func (n *nemesis) eachDisk(t target, do func(dir string) error) {
	var err error
	for _, node := range t.nodes {
		if node.Role != protocol.Validator {
			err = errors.Join(err, do(n.Config.DataDir(node)))
		}
	}
	n.fail(err)
}

// withDisks kills a target, and changes its disks before it returns.
func (n *nemesis) withDisks(t target, change func(dir string) error) func() {
	restart := n.kill(t)
	n.eachDisk(t, change)
	return restart
}

func (n *nemesis) damage(t target) func() {
	rng := rand.New(rand.NewPCG(n.rng.Uint64(), 0))
	return n.withDisks(t, func(dir string) error { return damage(rng, dir) })
}

// revert copies a target's disks, lets it promise more, and then puts the copies back.
func (n *nemesis) revert(t target, putBack func(image, string) error) func() {
	images := map[string]image{}
	resume := n.pause(t)
	sleep.For(n.ctx, settleTime)
	n.eachDisk(t, func(dir string) (err error) {
		images[dir], err = takeImage(dir)
		return err
	})
	resume()
	n.linger()
	return n.withDisks(t, func(dir string) error { return putBack(images[dir], dir) })
}
