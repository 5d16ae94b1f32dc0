package inject

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// The names of victims that are no fixed set of nodes.
const someMachines, noNode = "one machine in ten", "no node"

// SitesToStrike is [MostLeading], except that for [fault.RobbedTwoSites] the third site is the one
// that will lead most once the first two are lost. It also returns who will then lead.
func SitesToStrike(c *cluster.Cluster, kind fault.Kind, leaders []protocol.Node) (sites []protocol.Site, heirs []protocol.Node) {
	sites = MostLeading(c, leaders)
	if kind != fault.RobbedTwoSites {
		return sites, leaders
	}
	lost := func(site protocol.Site) bool { return slices.Contains(sites[:2], site) }
	for _, leader := range leaders {
		if ranking := c.Ranking(leader); lost(leader.Site) {
			leader = leader.At(slices.DeleteFunc(ranking[:], lost)[0])
		}
		heirs = append(heirs, leader)
	}
	return slices.Concat(sites[:2], slices.DeleteFunc(MostLeading(c, heirs), lost)), heirs
}

// stutter stops some nodes by the fault's [fault.Fault.Cycle].
func (in *Injector) stutter(ctx context.Context, f fault.Fault, nodes []protocol.Node) (end func()) {
	return cycle(ctx, f, func() func() { return in.pause(Target{Nodes: nodes}) })
}

// robSome robs a few of some machines at a time. Each is given by those of its nodes that this program runs.
func (in *Injector) robSome(ctx context.Context, f fault.Fault, random *rand.Rand, machines [][]protocol.Node) (end func()) {
	return repeat(ctx, func() func() {
		var nodes []protocol.Node
		for _, drawn := range fault.DrawRobbed(random, len(machines)) {
			nodes = append(nodes, machines[drawn]...)
		}
		return in.stutter(ctx, f, nodes)
	}, func() (on, off time.Duration) { return fault.RedrawEvery, 0 })
}

func (in *Injector) halveCores() (end func()) {
	confine := func(cores int) {
		if err := in.Cluster.Confine(cores); err != nil {
			in.Fail(err)
		}
	}
	confine(max(runtime.NumCPU()/2, 1))
	return func() { confine(runtime.NumCPU()) }
}
