package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

const (
	// realCapacity is the payments a second that a real cluster, sized for the payday peak, can take.
	// A simulated one shrinks its limits on bytes and payments as much as its capacity is less.
	realCapacity, realPeak = 250_000, 170_000
	// frameTime is what a frame costs a processor. Frames are as many as in a real cluster, so it does not shrink.
	frameTime = 10 * time.Microsecond
	// spareFactor is by how much a resource that is not the scarce one exceeds the capacity.
	spareFactor = 2
	// backlogFrames is more than come while a noisy host is stopped. Real sockets hold those too.
	backlogFrames = 2048
	// rehearsedPayments is enough for rehearsals to agree within 2%. With a sixteenth of them they were 7% apart.
	rehearsedPayments = 40_000
)

// A capacity is the rate of payments at which a cluster's links, or its replicas' processors, are full.
type capacity struct {
	rate       float64
	layout     protocol.Layout
	processors bool // are scarce, and the links are not
	// validators is the rate at which they can verify. Quick ones pass a burst on whole.
	validators float64
	// twoSites is as in a [plan].
	twoSites bool
	// level is as in [Options].
	level release.Level
}

func drawCapacity(r *rand.Rand, rate float64) capacity {
	layout := protocol.Layout{Validators: 1, Checkers: 2, Coordinators: pick(r, 1, 2), Shards: pick(r, 2, 2, 3), PartBits: 6}
	c := capacity{rate: rate, layout: layout, processors: r.IntN(3) == 0, validators: spareFactor * rate}
	if !c.processors && r.IntN(3) > 0 {
		c.validators *= 4
	}
	return c
}

func (c capacity) scarce() string {
	resource := "links"
	if c.processors {
		resource = "processors"
	}
	return fmt.Sprintf("%s (%d coordinators, %d shards)", resource, c.layout.Coordinators, c.layout.Shards)
}

// plan returns that of a timed run, with production's limits shrunk to this capacity.
func (c capacity) plan() plan {
	shrunk := func(limit int) int { return int(float64(limit) * c.rate / realCapacity) }
	p := timedPlan(true)
	p.layout, p.ratedRate = c.layout, shrunk(realPeak)
	p.verifiedRate, p.shrinkage, p.twoSites = c.validators, realCapacity/c.rate, c.twoSites
	p.window, p.shortestExpiry = 295*time.Second, 290*time.Second
	p.replica.LogBytes, p.replica.ChunkBytes, p.replica.TransferBytesPerSecond = shrunk(512<<20), shrunk(512<<10), shrunk(256<<20)
	p.coordinator.BatchBytes, p.coordinator.Payments = shrunk(512<<10), shrunk(1<<19)
	p.coordinator.LeastWindowBytes = shrunk(128 << 10)
	p.shard.BacklogBytes = shrunk(64 << 20)
	return p
}

// A demand is what the busiest site sends in a second, and what the busiest replica of each role does.
type demand struct {
	siteBytes int
	bytes     map[protocol.Role]int
	busy      map[protocol.Role]time.Duration // with frames, whatever their size
}

// rehearsals has, for each capacity, the function that rehearses it once. That takes seconds, and no seed has a part in it.
var rehearsals sync.Map

func (c capacity) demand() demand {
	rehearse, _ := rehearsals.LoadOrStore(c, sync.OnceValue(c.rehearse))
	return rehearse.(func() demand)()
}

// rehearse measures the demand of a cluster that has no limits, at the rate of the capacity.
// So the capacity stays true when the protocol changes.
func (c capacity) rehearse() demand {
	r, p := newRun(0, Options{Fault: "rehearsal", Level: c.level}), c.plan()
	defer r.Close()
	p.coins = coinsPerPayment * int(c.rate)
	r.found(p, p.window)
	r.cluster.start()
	r.Run(p.warmUp)
	newLoad(r).start(c.rate)
	r.Run(1500 * time.Millisecond)
	for _, uplink := range r.cluster.uplinks {
		uplink.Carried = 0
	}
	for _, n := range r.cluster.nodes {
		n.Processor.Bytes, n.Processor.Busy = 0, 0
	}
	seconds := max(1, int(rehearsedPayments/c.rate))
	r.Run(time.Duration(seconds) * time.Second)
	d := demand{bytes: map[protocol.Role]int{}, busy: map[protocol.Role]time.Duration{}}
	for _, uplink := range r.cluster.uplinks {
		d.siteBytes = max(d.siteBytes, uplink.Carried/seconds)
	}
	for _, n := range r.cluster.nodes {
		role := n.Node.Role
		d.bytes[role], d.busy[role] = max(d.bytes[role], n.Processor.Bytes/seconds), max(d.busy[role], n.Processor.Busy/time.Duration(seconds))
	}
	return d
}

// impose limits a cluster's links and processors.
func (c capacity) impose(cluster *cluster) {
	d, links, processors := c.demand(), 1, spareFactor
	if c.processors {
		links, processors = processors, links
	}
	d.imposeOnLinks(cluster, links)
	d.imposeOnProcessors(cluster, processors)
}

// imposeOnLinks lets each site send a multiple of the demand.
func (d demand) imposeOnLinks(cluster *cluster, links int) {
	for _, uplink := range cluster.uplinks {
		uplink.BytesPerSecond, uplink.DropsStale = links*d.siteBytes, true
	}
}

// imposeOnProcessors lets each replica do a multiple of the demand.
func (d demand) imposeOnProcessors(cluster *cluster, processors int) {
	for _, n := range cluster.nodes {
		n.BacklogFrames = backlogFrames
		if role := n.Node.Role; role.HasLog() {
			n.Processor.BytesPerSecond = int(float64(processors*d.bytes[role]) / (time.Second - d.busy[role]).Seconds())
		}
	}
}

func (c capacity) lift(cluster *cluster) {
	cluster.plan.stampedRate = 0
	for _, uplink := range cluster.uplinks {
		uplink.Remove()
	}
	for _, n := range cluster.nodes {
		n.Processor.BytesPerSecond = 0
	}
}
