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
const mostShards, mostCoordinators = 5, 4

// An operator stands for several, who give the real map commands at random, without waiting for one
// another's jobs. Many of their answers are lost, and they then send the same command again.
type operator struct {
	run         *run
	keeper      *keeper
	commands    int
	goalDamaged bool
	stopped     bool
}

func (o *operator) start() {
	r := o.run
	o.keeper.start(func(before, after protocol.Goal) {
		if len(after.Shards) < len(before.Shards) && !o.stopped && after.Coordinators == 1 && r.Chance(0.7) { // a second would not agree
			atLeaderOf(protocol.Coordinator)(&r.injector.selector, o.damageGoal)
		}
	})
	verbs := drawMix(r.Rand, o.addShards, o.addShards, o.drain, o.drain, o.addCoordinator, o.callOff, o.moveReplica, o.moveSite)
	if r.Chance(0.5) { // a move waits while any replica of its group is unwell, so few are finished beside other jobs
		verbs = drawMix(r.Rand, o.moveReplica, o.moveSite, o.moveSite)
	}
	r.every(r.plan.faultTime/time.Duration(r.plan.changes), func() bool {
		for range pick(r.Rand, 1, 1, 2) {
			if c, ok := pick(r.Rand, verbs...)(o.keeper.latest); ok && !o.stopped {
				o.commands++
				c.Token, c.Caller = fmt.Sprint(c.Verb, "-", o.commands), clustermap.Caller{Role: protocol.Operator, Name: "operator", Serial: "1"}
				r.tracef("COMMAND %s: group %d, job %d, %d endpoints", c.Token, c.Group, c.Job, len(c.Endpoints))
				r.traffic.act(pick(r.Rand, 0, 4))
				o.send(c)
			}
		}
		return !o.stopped
	})
}

// send repeats a command until the operator hears that it was carried out, or gives up.
func (o *operator) send(c clustermap.Command) {
	r := o.run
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
// says that it has reached that goal, though it has never seen it. A job may stick, but no coin may leave service.
func (o *operator) damageGoal(victims ...*node) {
	v, wrong := victims[0], *victims[0].topology
	wrong.Goal.Number, o.goalDamaged = o.keeper.latest.Topology.Goal.Number, true
	o.run.reach("a goal was damaged in memory")
	o.run.tracef("FLIP %s: the goal has the number %d", v, wrong.Goal.Number)
	v.Do(func() { v.server().SetTopology(&wrong) })
}

func (o *operator) addShards(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Shard, pick(o.run.Rand, 1, 1, 2), mostShards)
}

func (o *operator) addCoordinator(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Coordinator, 1, mostCoordinators)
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
	return clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: pick(o.run.Rand, m.Topology.Shards...)}, true
}

func (o *operator) moveReplica(m *clustermap.Map) (clustermap.Command, bool) {
	return o.move(shuffled(o.run.Rand, m.Topology.Nodes(protocol.Coordinator, protocol.Shard, protocol.Map))[:1])
}

func (o *operator) moveSite(m *clustermap.Map) (clustermap.Command, bool) {
	site := protocol.Site(o.run.Rand.IntN(protocol.Sites))
	return o.move(slices.DeleteFunc(m.Topology.Nodes(protocol.Coordinator, protocol.Shard, protocol.Map), func(n protocol.Node) bool {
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
	return clustermap.Command{Verb: clustermap.CallOff, Job: pick(o.run.Rand, jobs...).Number}, true
}

// stop ends the commands. Sometimes the map then loses its majority for good.
func (o *operator) stop() {
	r := o.run
	if o.stopped = true; len(o.keeper.latest.UnderWay()) == 0 || !r.Chance(0.15) {
		return
	}
	r.reach("the map was lost in the middle of a job")
	o.run.cluster.mapLost = true
	for _, n := range slices.Clone(r.cluster.nodes) {
		if n.Node.Role == protocol.Map {
			r.cluster.retire(n)
		}
	}
}

// finished reports whether the jobs have ended, and the shards hold equal shares of the ranges. Without
// two sites, or without the map, some jobs cannot end. The groups must still reach their goal.
func (o *operator) finished() bool {
	tokens := map[string]bool{}
	for _, change := range o.keeper.latest.Changes {
		if tokens[change.Token] {
			o.run.violate("the map carried out the command %s twice", change.Token)
		}
		tokens[change.Token] = true
	}
	if o.goalDamaged {
		return true // the final reads and the audit still need every coin
	}
	m, whole := o.keeper.latest, len(o.run.injector.targets) == 0
	for _, job := range m.UnderWay() {
		needsEverySite := !slices.Contains([]clustermap.Step{clustermap.Announcing, clustermap.Spreading, clustermap.Draining}, job.Step)
		if !o.run.cluster.mapLost && (whole || !needsEverySite) {
			return false
		}
	}
	return o.run.cluster.sharesRanges(m.Topology.Goal.Shards)
}

func (o *operator) String() string {
	var jobs []string
	for _, job := range o.keeper.latest.UnderWay() {
		jobs = append(jobs, fmt.Sprintf("  job %d, to %s, is %s: %s\n", job.Number, job.What, job.Step, job.Progress))
	}
	return fmt.Sprintf("  goal %+v\n%s", o.keeper.latest.Topology.Goal, strings.Join(jobs, ""))
}
