package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// changeTimeout is how long a healed cluster may take to finish a change. It moves
// up to 16 ranges, and in some runs only one in each round.
const changeTimeout = 60 * time.Second

// A changer stands in for an operator and the cluster's map. It sets goals at random, copies what
// the coordinators report into the map, and gives each node the map late. It changes its goal
// whatever state the groups are in, which the real map would refuse. Other runs have an [operator] and the real map.
type changer struct {
	*simulation
	cluster *cluster
	traffic *traffic
	latest  *protocol.Topology
	spares  protocol.Layout // the numbers of groups that run, listed or not
	unused  uint16          // the first shard that has never been listed
	working bool            // the latest goal has not been seen to be reached
	stopped bool            // there will be no more goals
	frozen  bool            // the map has lost its majority for good
	done    map[uint16]bool // the coordinator groups that have said that nothing is left of the latest goal
}

func newChanger(c *cluster, t *traffic) *changer {
	p := &c.plan
	return &changer{simulation: c.simulation, cluster: c, traffic: t, latest: new(c.firstTopology(p.layout)), spares: p.withSpares(), unused: uint16(p.layout.Shards)}
}

// withSpares is the layout of genesis and the groups that may be added to it.
func (p *plan) withSpares() protocol.Layout {
	all := p.layout
	all.Shards, all.Coordinators = all.Shards+p.spareShards, all.Coordinators+p.spareCoordinators
	return all
}

func (c *changer) start() {
	if c.plan.changes == 0 && !c.plan.successions && !c.Finalise {
		return
	}
	for _, n := range c.cluster.nodes {
		lag := pick(c.Rand, 20*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second)
		c.After(0, func() { c.follow(n, lag) })
	}
	if c.plan.changes == 0 {
		return
	}
	if c.Chance(0.5) { // early, because a new home gets its first payment only seconds later
		c.setGoal("add coordinators")
	}
	c.every(c.plan.faultTime/time.Duration(c.plan.changes), func() bool {
		if !c.stopped {
			c.setGoal(pick(c.Rand, "add shards", "add shards", "drain", "drain", "add coordinators"))
		}
		return !c.stopped
	})
	c.every(200*time.Millisecond, func() bool {
		c.watch()
		return !c.frozen
	})
}

// follow has a node fetch the map now and then.
func (c *changer) follow(n *node, lag time.Duration) {
	if n.local.topology != c.latest {
		n.local.topology = c.latest
		n.Do(func() { n.Process().(mapUser).SetTopology(n.local.topology) })
	}
	c.After(c.Between(lag/2, lag)+50*time.Millisecond, func() { c.follow(n, lag) })
}

type mapUser interface{ SetTopology(*protocol.Topology) }

// setGoal begins a change, or replaces the one under way, as calling it off does.
func (c *changer) setGoal(change string) {
	t := *c.latest
	goal := &t.Goal
	switch change {
	case "add shards":
		for range min(1+c.Rand.IntN(2), c.spares.Shards-int(c.unused)) {
			t.Shards, c.unused = append(slices.Clip(t.Shards), c.unused), c.unused+1
		}
		goal.Shards = t.Shards
	case "drain":
		goal.Shards = slices.Sorted(slices.Values(shuffled(c.Rand, t.Shards)[:max(len(t.Shards)-1, 1)]))
	case "add coordinators":
		if c.working { // the map adds coordinators only while no other change is under way
			return
		}
		for range min(1+c.Rand.IntN(2), c.spares.Coordinators-len(t.Coordinators)) {
			t.Coordinators = append(slices.Clip(t.Coordinators), uint16(len(t.Coordinators)))
		}
		goal.Coordinators = len(t.Coordinators)
	}
	if slices.Equal(goal.Shards, c.latest.Goal.Shards) && goal.Coordinators == c.latest.Goal.Coordinators {
		return
	}
	goal.Number++
	c.tracef("GOAL %+v", *goal)
	c.latest, c.working, c.done = &t, true, map[uint16]bool{}
	c.traffic.act(pick(c.Rand, 0, 4))
}

// watch takes the reports of whoever believes that it leads, and ends the change when they say so.
func (c *changer) watch() {
	if !c.working || c.frozen {
		return
	}
	t := *c.latest
	for _, n := range c.cluster.nodes {
		if n.Node.Role == protocol.Coordinator && t.Has(n.Node) && n.leads() {
			report := n.inspect().Coordinator.Progress
			if report.Goal == t.Goal.Number && report.Left == 0 {
				c.done[n.Node.Group] = true
			}
		}
	}
	unfinished := func(group uint16) bool { return !c.done[group] }
	if c.working = slices.ContainsFunc(t.Coordinators, unfinished); !c.working {
		c.reach("a change was finished")
		c.tracef("GOAL %d is reached", t.Goal.Number)
		for _, shard := range t.Shards {
			if !slices.Contains(t.Goal.Shards, shard) {
				c.remove(shard)
			}
		}
		t.Shards = t.Goal.Shards
		c.latest = &t
	}
}

// remove switches off a drained shard for good.
func (c *changer) remove(shard uint16) {
	c.reach("a shard was removed")
	for _, n := range slices.Clone(c.cluster.nodes) {
		if n.Node.Role == protocol.Shard && n.Node.Group == shard {
			c.cluster.retire(n)
		}
	}
}

// retire switches off a node for good.
func (c *cluster) retire(n *node) {
	c.tracef("%s is retired", n)
	n.retired = true
	n.heldDown++
	n.Crash()
	without := func(nodes []*node) []*node {
		return slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return other == n })
	}
	c.nodes, c.targets = without(c.nodes), without(c.targets)
	for i := range c.groups {
		c.groups[i] = without(c.groups[i])
	}
	c.groups = slices.DeleteFunc(c.groups, func(group []*node) bool { return len(group) == 0 })
}

// stop ends the setting of goals. Sometimes the map then stands still for good.
func (c *changer) stop() {
	if c.stopped = true; c.working && c.Chance(0.25) {
		c.reach("the map stood still in the middle of a change")
		c.frozen = true
	}
}

// finished reports whether the last change is over, and the shards hold equal shares of the ranges.
func (c *changer) finished() bool {
	if c.working && !c.frozen {
		return false
	}
	return c.cluster.sharesRanges(c.latest.Goal.Shards)
}

func (c *changer) String() string { return fmt.Sprintf("  goal %+v\n", c.latest.Goal) }

// sharesRanges reports whether some shards own all the ranges, in equal shares.
func (c *cluster) sharesRanges(goal []uint16) bool {
	ranges, total := c.plan.layout.Ranges(), 0
	for _, group := range c.groups {
		at := slices.IndexFunc(group, func(n *node) bool { return !n.leftFaulty && n.ready() && n.log.group.badMemory != n })
		if name := group[0].Node; name.Role == protocol.Shard && slices.Contains(goal, name.Group) {
			if at < 0 {
				return false
			}
			owned := group[at].inspect().Shard.Ranges
			if total += owned; owned < ranges/len(goal) || owned > ranges/len(goal)+1 {
				return false
			}
		}
	}
	return total == ranges
}
