package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// The operators keep a cluster small enough to simulate.
const mostShards, mostCoordinators, mostValidators = 5, 4, 3

// An operator stands for several, who give the real map commands at random, without waiting for one
// another's jobs. Many of their answers are lost, and they then send the same command again.
type operator struct {
	sim         *simulation
	cluster     *cluster
	traffic     *traffic
	selector    *selector
	keeper      *keeper
	commands    int
	goalDamaged bool
	stopped     bool
}

func (o *operator) start() {
	r := o.sim
	o.keeper.start(func(before, after protocol.Goal) {
		if len(after.Shards) < len(before.Shards) && !o.stopped && after.Coordinators == 1 && r.Chance(0.7) { // a second would not agree
			atLeaderOf(protocol.Coordinator)(o.selector, o.damageGoal)
		}
	})
	verbs := drawMix(r.Rand, o.addShards, o.addShards, o.drain, o.drain, o.addCoordinator, o.callOff, o.moveReplica, o.moveSite)
	if r.has(lossInASwap) || !r.has(stalledPause) && r.Chance(0.5) { // a move waits while any replica of its group is unwell, so few are finished beside other jobs
		verbs = drawMix(r.Rand, o.moveReplica, o.moveSite, o.moveSite)
	}
	o.give(verbs, r.plan.changes)
	o.give(drawMix(r.Rand, o.addValidator, o.removeValidator, o.removeValidator, o.moveValidator, o.addChecker, o.changeChecker, o.acceptProvider, o.limitProvider, o.revokeProvider), spread(r.Rand, 1, r.plan.changes))
}

// A verb makes a command for a version of the map, if there is occasion for one.
type verb = func(*clustermap.Map) (clustermap.Command, bool)

// give has commands given at so many moments, on average, while there are faults.
func (o *operator) give(verbs []verb, moments int) {
	r := o.sim
	r.every(r.plan.faultTime/time.Duration(moments), func() bool {
		for range pick(r.Rand, 1, 1, 2) {
			if c, ok := pick(r.Rand, verbs...)(o.keeper.latest); ok {
				o.command(c)
			}
		}
		return !o.stopped
	})
}

// command gives one, unless the commands have ended.
func (o *operator) command(c clustermap.Command) {
	if r := o.sim; !o.stopped {
		o.commands++
		c.Token, c.Caller = fmt.Sprint(c.Verb, "#", o.commands), clustermap.Caller{Role: protocol.Operator, Name: "operator", Serial: "1"}
		r.tracef("COMMAND %s: group %d, job %d, %d endpoints", c.Token, c.Group, c.Job, len(c.Endpoints))
		o.traffic.act(pick(r.Rand, 0, 4))
		o.send(c)
	}
}

// send repeats a command until the operator hears that it was carried out, or gives up.
func (o *operator) send(c clustermap.Command) {
	r := o.sim
	_, made := o.keeper.latest.Made(c.Token)
	if made {
		r.reach("an operator's answer was lost")
	}
	o.keeper.execute(c)
	r.After(r.Between(50*time.Millisecond, time.Second), func() {
		_, made := o.keeper.latest.Made(c.Token)
		if !o.stopped && (!made && r.Chance(0.85) || made && r.Chance(0.5)) {
			o.send(c)
		}
	})
}

// damageGoal changes the number of the goal in one coordinator's memory to that of a goal that it has yet to learn. Its group then
// says that it has reached that goal, though it has never seen it. No coin may leave service, and the map must state the goal again.
func (o *operator) damageGoal(victims ...*node) {
	v, wrong := victims[0], *victims[0].local.topology
	wrong.Goal.Number, o.goalDamaged = o.keeper.latest.Topology.Goal.Number, true
	o.sim.reach("a goal was damaged in memory")
	o.sim.tracef("FLIP %s: the goal has the number %d", v, wrong.Goal.Number)
	v.Do(func() { v.server().SetTopology(&wrong) })
}

func (o *operator) addShards(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Shard, pick(o.sim.Rand, 1, 1, 2), mostShards)
}

func (o *operator) addCoordinator(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Coordinator, 1, mostCoordinators)
}

func (o *operator) addValidator(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Validator, 1, mostValidators)
}

func (o *operator) removeValidator(m *clustermap.Map) (clustermap.Command, bool) {
	return clustermap.Command{Verb: clustermap.Remove, Role: protocol.Validator, Group: pick(o.sim.Rand, m.Topology.Validators...)}, true
}

func (o *operator) moveValidator(m *clustermap.Map) (clustermap.Command, bool) {
	return o.move([]protocol.Node{pick(o.sim.Rand, m.Topology.Nodes(protocol.Validator)...)})
}

func (o *operator) anyProvider() string {
	return providerAt(protocol.Site(o.sim.Rand.IntN(protocol.Sites)))
}

// acceptProvider gives a provider another credential, or adds one that never calls.
func (o *operator) acceptProvider(*clustermap.Map) (clustermap.Command, bool) {
	name := pick(o.sim.Rand, o.anyProvider(), o.anyProvider(), fmt.Sprint("idle-", o.commands))
	return clustermap.Command{Verb: clustermap.Accept, Provider: name, Serial: fmt.Sprintf("c%x", o.commands)}, true
}

// revokeProvider revokes a provider's oldest credential, if it has another with which to go on.
func (o *operator) revokeProvider(m *clustermap.Map) (clustermap.Command, bool) {
	name := o.anyProvider()
	serials := m.Providers[name].Serials
	return clustermap.Command{Verb: clustermap.Revoke, Provider: name, Serial: serials[0]}, len(serials) > 1
}

// limitProvider lifts a limit, or sets one of twice the provider's usual load, which bursts and backlogs can reach.
func (o *operator) limitProvider(*clustermap.Map) (clustermap.Command, bool) {
	p := &o.sim.plan
	usual := float64(p.bursts*p.largestBurst/2+p.actions) / p.faultTime.Seconds() / protocol.Sites
	limit := pick(o.sim.Rand, 0, 1, 1, 1) * int(max(2*usual, 10)*max(p.shrinkage, 1))
	return clustermap.Command{Verb: clustermap.Limit, Provider: o.anyProvider(), Amount: limit}, true
}

func (o *operator) add(m *clustermap.Map, role protocol.Role, groups, most int) (clustermap.Command, bool) {
	c := clustermap.Command{Verb: clustermap.Add, Endpoints: map[protocol.Node]clustermap.Endpoint{}}
	for _, name := range must(m.NewNodes(role, groups)) {
		c.Endpoints[name] = endpointOf(name, "first")
	}
	present := slices.DeleteFunc(m.AllNodes(), func(n protocol.Node) bool { return n.Role != role })
	return c, len(present)/protocol.Sites+groups <= most
}

func (o *operator) drain(m *clustermap.Map) (clustermap.Command, bool) {
	return clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: pick(o.sim.Rand, m.Topology.Shards...)}, true
}

func (o *operator) moveReplica(m *clustermap.Map) (clustermap.Command, bool) {
	return o.move(shuffled(o.sim.Rand, m.Topology.Nodes(protocol.Coordinator, protocol.Shard, protocol.Map))[:1])
}

func (o *operator) moveSite(m *clustermap.Map) (clustermap.Command, bool) {
	site := protocol.Site(o.sim.Rand.IntN(protocol.Sites))
	return o.move(slices.DeleteFunc(m.Topology.Nodes(protocol.NodeRoles...), func(n protocol.Node) bool {
		return n.Site != site || m.JobOf(n) != nil
	}))
}

func (o *operator) move(names []protocol.Node) (clustermap.Command, bool) {
	c := clustermap.Command{Verb: clustermap.Move, Endpoints: map[protocol.Node]clustermap.Endpoint{}}
	for _, name := range names {
		c.Endpoints[name] = endpointOf(name, fmt.Sprint("move-", o.commands))
	}
	return c, len(names) > 0
}

func (o *operator) callOff(m *clustermap.Map) (clustermap.Command, bool) {
	jobs := m.UnderWay()
	if len(jobs) == 0 {
		return clustermap.Command{}, false
	}
	return clustermap.Command{Verb: clustermap.CallOff, Job: pick(o.sim.Rand, jobs...).Number}, true
}

// stop ends the commands. Sometimes the map then loses its majority for good.
func (o *operator) stop() {
	r := o.sim
	if o.stopped = true; len(o.keeper.latest.UnderWay()) == 0 || !r.Chance(0.15) {
		return
	}
	r.reach("the map was lost in the middle of a job")
	o.cluster.mapLost = true
	for _, n := range slices.Clone(o.cluster.nodes) {
		if n.Node.Role == protocol.Map {
			o.cluster.retire(n)
		}
	}
}

// finished reports whether the jobs have ended, and the shards hold equal shares of the ranges. Without
// two sites, or without the map, some jobs cannot end. The groups must still reach their goal.
func (o *operator) finished() bool {
	tokens := map[string]bool{}
	for _, change := range o.keeper.latest.Changes {
		if tokens[change.Token] {
			o.sim.violate("the map carried out the command %s twice", change.Token)
		}
		tokens[change.Token] = true
		verb, _, _ := strings.Cut(change.Token, "#")
		o.sim.reach("the map carried out a command to " + verb)
	}
	if o.goalDamaged && o.cluster.mapLost {
		return true // only the map can mend that, but the final reads and the audit still need every coin
	}
	m, whole := o.keeper.latest, len(o.cluster.targets) == 0
	for _, job := range m.UnderWay() {
		needsEverySite := !slices.Contains([]clustermap.Step{clustermap.Announcing, clustermap.Spreading, clustermap.Draining, clustermap.Leaving}, job.Step)
		if !o.cluster.mapLost && (whole || !needsEverySite) {
			return false
		}
	}
	return o.cluster.sharesRanges(m.Topology.Goal.Shards)
}

func (o *operator) String() string {
	var jobs []string
	for _, job := range o.keeper.latest.UnderWay() {
		jobs = append(jobs, fmt.Sprintf("  job %d, to %s, is %s: %s\n", job.Number, job.What, job.Step, job.Progress))
	}
	return fmt.Sprintf("  goal %+v\n%s", o.keeper.latest.Topology.Goal, strings.Join(jobs, ""))
}
