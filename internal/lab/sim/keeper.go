package sim

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// keeperInterval is the mean time between two looks at the jobs by the map's leader.
const keeperInterval = 200 * time.Millisecond

// A keeper stands in for what surrounds the map's state machine on real nodes, all of which uses HTTP.
// It gathers reports for the map's leader, passes versions on to the nodes, each with a lag of its own,
// and starts and stops the processes that the map names. The map's five replicas are real.
type keeper struct {
	sim     *simulation
	cluster *cluster
	admit   func(*node) // opens a new node to faults
	// latest is the newest version that three replicas have applied, and so could have signed.
	latest *clustermap.Map
	hash   []byte // of latest
	hosts  map[process]*node
	nodes  map[*world.Host]*node
}

// A process is one generation of a node.
type process struct {
	name       protocol.Node
	generation uint64
}

// newKeeper adds the map's replicas to a cluster.
func newKeeper(c *cluster) *keeper {
	k := &keeper{sim: c.simulation, cluster: c, hosts: map[process]*node{}, nodes: map[*world.Host]*node{}}
	c.Directory = k
	first := c.plan.layout.Topology()
	endpoints := map[protocol.Node]clustermap.Endpoint{}
	for _, name := range first.Nodes(protocol.NodeRoles...) {
		endpoints[name] = endpointOf(name, "first")
	}
	k.latest = clustermap.New(c.plan.layout, endpoints)
	k.latest.Topology.Level = max(k.latest.Topology.Level, c.Level)
	for site := range protocol.Site(protocol.Sites) {
		k.latest.Accept(providerAt(site), firstSerial(site))
	}
	k.hash, c.latestMap = k.latest.HashOf(k.latest.Version), k.latest
	c.addGroup(first.Nodes(protocol.Map), c.Rand.Perm(protocol.Sites))
	for _, n := range c.nodes {
		k.enlist(n, 0)
	}
	return k
}

func endpointOf(name protocol.Node, label string) clustermap.Endpoint {
	e := clustermap.Endpoint{Host: fmt.Sprintf("%s.%s", name, label), PeerPort: 1, AdminPort: 2}
	if name.Role == protocol.Validator {
		e.APIPort = 3
	}
	return e
}

// enlist gives a process the latest map, and has it fetch later ones.
func (k *keeper) enlist(n *node, generation uint64) {
	r := k.sim
	n.local.generation, k.hosts[process{n.Node, generation}] = generation, n
	k.nodes[n.Host] = n
	k.update(n)
	lag := pick(r.Rand, 20*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second)
	var follow func()
	follow = func() {
		if n.local.version != k.latest && n.local.withheld == 0 {
			k.update(n)
		}
		if slices.Contains(k.cluster.nodes, n) {
			r.After(r.Between(lag/2, lag)+50*time.Millisecond, follow)
		}
	}
	r.After(0, follow)
}

// update gives a process the latest map. It exits if that has no more use for it.
func (k *keeper) update(n *node) {
	if n.local.adopt(k.latest, k.hash) {
		n.Do(func() { n.local.tell(n.Process()) })
	} else {
		k.cluster.retire(n)
	}
}

// Find implements [world.Directory].
func (k *keeper) Find(from *world.Host, name protocol.Node) *world.Host {
	generation, listed := k.nodes[from].local.addresses[name]
	if to := k.hosts[process{name.At(name.Site), generation}]; listed && to != nil {
		return to.Host
	}
	return nil
}

// Identify implements [world.Directory].
func (k *keeper) Identify(at, sender *world.Host) (protocol.Node, bool) {
	other := sender.Node
	other.OtherHost = true
	for _, name := range [...]protocol.Node{other, sender.Node} {
		if generation, listed := k.nodes[at].local.addresses[name]; listed && generation == k.nodes[sender].local.generation {
			return name, true
		}
	}
	return other, false
}

// withholdMaps leaves a node with the version that it has.
func withholdMaps(v *node) func() {
	v.local.withheld++
	return func() { v.local.withheld-- }
}

// start begins the looks at the jobs. After each it tells how the goal has changed, which no node knows yet.
func (k *keeper) start(tell func(before, after protocol.Goal)) {
	k.sim.every(keeperInterval, func() bool {
		before := k.latest.Topology.Goal
		k.certify()
		tell(before, k.latest.Topology.Goal)
		if len(k.latest.UnderWay()) > 0 {
			k.execute(clustermap.Command{Verb: clustermap.Advance})
		}
		return true
	})
}

func (k *keeper) replicas() []*node {
	return slices.DeleteFunc(shuffled(k.sim.Rand, k.cluster.nodes), func(n *node) bool {
		return n.Node.Role != protocol.Map || !n.Up() || n.Paused()
	})
}

// execute has a replica that believes it leads gather the facts for a command, and propose it.
func (k *keeper) execute(c clustermap.Command) {
	replicas := k.replicas()
	i := slices.IndexFunc(replicas, func(n *node) bool { return n.leads() && !n.leftFaulty })
	if i < 0 {
		i = slices.IndexFunc(replicas, (*node).leads)
	}
	if i < 0 {
		return
	}
	leader := replicas[i]
	m, standing := roles.Map(leader.server())
	if standing != clustermap.Leads {
		return
	}
	if c.Verb == clustermap.Advance {
		c.After, c.Caller = m.Version, clustermap.NodeCaller(leader.Node, leader.local.generation)
	}
	took := k.sim.Between(0, pick(k.sim.Rand, 50*time.Millisecond, 50*time.Millisecond, time.Second))
	if c.NeedsReports() {
		k.gather(m.Nodes, took, &c.Facts.Reports)
		k.gather(m.Arriving(), took, &c.Facts.Copies)
	}
	k.sim.After(took, func() {
		leader.Do(func() {
			c.Facts.Now = k.sim.wall().Add(leader.ClockError)
			// The real leader judges a command by its newest version, but another may be on its way through the log.
			if _, err := m.Apply(c); err == nil {
				leader.server().Replica().Propose(c.Encode())
			} else if c.Verb != clustermap.Advance {
				k.sim.tracef("the map refuses %s: %v", c.Token, err)
			}
		})
	})
}

// gather collects the reports of some nodes, each at its own moment within a time. A few are lost.
func (k *keeper) gather(nodes map[protocol.Node]clustermap.Endpoint, within time.Duration, reports *[]health.Report) {
	r, loss := k.sim, pick(k.sim.Rand, 0, 0, 0, 0.1)
	for _, n := range k.cluster.nodes {
		if e, listed := nodes[n.Node]; !listed || e.Generation != n.local.generation || r.Chance(loss) {
			continue
		}
		r.After(r.Between(0, within), func() {
			// A site that has been given up is taken to be out of reach, unless it is well enough to lead.
			if n.Up() && !n.Paused() && (!n.leftFaulty || n.leads()) {
				report := n.report()
				if report.Leads() {
					k.loseNumbers(reflect.ValueOf(&report))
				}
				if n.Up() {
					*reports = append(*reports, report)
				}
			}
		})
	}
}

// loseNumbers makes some of the numbers in a leader's report read as zero, as bad memory can. It goes by
// reflection, and knows neither what they mean nor which job is under way.
func (k *keeper) loseNumbers(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		k.loseNumbers(v.Elem())
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[protocol.Node](): // the connection says whose report it is
		for i := range v.NumField() {
			k.loseNumbers(v.Field(i))
		}
	case v.CanSet() && (v.CanInt() || v.CanUint()) && k.sim.Chance(k.sim.plan.lostNumbers):
		k.sim.reach("a number in a report was lost")
		v.SetZero()
	}
}

// certify takes up the newest version that three replicas have reached.
func (k *keeper) certify() {
	var newest [protocol.Sites]*clustermap.Map
	for _, n := range k.replicas() {
		m, _ := roles.Map(n.server())
		if m == nil || m.Version <= k.latest.Version || newest[n.Node.Site] != nil && m.Version <= newest[n.Node.Site].Version {
			continue
		}
		// A real keeper asks the hosts that the new version has in service, so a new host signs the version that swaps it in.
		own := m.Nodes[n.Node].Generation
		swappedIn := k.hosts[process{n.Node, own}] == n && clustermap.MaySign(n.Node, own, m, k.latest)
		if swappedIn || k.hosts[process{n.Node, k.latest.Nodes[n.Node].Generation}] == n {
			newest[n.Node.Site] = m
		}
	}
	applied := slices.DeleteFunc(newest[:], func(m *clustermap.Map) bool { return m == nil })
	if len(applied) < protocol.Majority {
		return
	}
	slices.SortFunc(applied, func(a, b *clustermap.Map) int { return int(b.Version) - int(a.Version) })
	m := applied[protocol.Majority-1]
	if !m.Extends(k.latest) {
		k.sim.violate("version %d of the map does not extend version %d", m.Version, k.latest.Version)
	}
	k.latest, k.hash, k.cluster.latestMap = m, m.HashOf(m.Version), m
	for _, job := range m.UnderWay() {
		k.sim.reach("a job was " + string(job.Step))
		k.sim.tracef("MAP %d: job %d, to %s, is %s: %s", m.Version, job.Number, job.What, job.Step, job.Progress)
	}
	k.removeProcesses()
	k.addProcesses()
	k.listValidators()
}

// listValidators tells providers which validators are in service.
func (k *keeper) listValidators() {
	c := k.cluster
	c.validators = nil
	for _, name := range k.latest.InService() {
		if name.Role == protocol.Validator {
			c.validators = append(c.validators, k.hosts[process{name, k.latest.Nodes[name].Generation}])
		}
	}
}

// removeProcesses switches off for good the groups that the map no longer has. Real ones would first have
// to learn of it, and a shard that owns coins would refuse, so this asks more of the map.
func (k *keeper) removeProcesses() {
	c := k.cluster
	for _, n := range slices.Clone(c.nodes) {
		e, listed := k.latest.Nodes[n.Node]
		job := k.latest.JobOf(n.Node)
		if foundedAgain := job != nil && job.Step == clustermap.Starting && e.Generation > n.local.generation; !listed || foundedAgain {
			c.retire(n)
		}
	}
}

// addProcesses founds the groups that are starting, and starts the new hosts of the replicas that move.
func (k *keeper) addProcesses() {
	c := k.cluster
	for _, job := range k.latest.UnderWay() {
		var added []*node
		switch {
		case k.hosts[process{job.Nodes[0], job.Number}] != nil:
		case job.Step == clustermap.Starting && !job.Nodes[0].Role.HasLog():
			for _, name := range job.Nodes {
				added = append(added, c.addWithoutLog(name))
			}
		case job.Step == clustermap.Starting:
			for names := range slices.Chunk(job.Nodes, protocol.Sites) {
				added = append(added, c.addGroup(names, c.Rand.Perm(protocol.Sites))...)
			}
		case job.Step == clustermap.Copying:
			for _, name := range job.Nodes {
				added = append(added, k.addHost(k.hosts[process{name, k.latest.Nodes[name].Generation}]))
			}
		}
		for _, n := range added {
			k.enlist(n, job.Number)
			k.admit(n)
			c.After(c.Between(0, 300*time.Millisecond), n.revive)
		}
	}
}

// addHost gives a node a second host.
func (k *keeper) addHost(old *node) *node {
	c := k.cluster
	if !old.Node.Role.HasLog() {
		n := c.addWithoutLog(old.Node)
		n.moves = old.moves + 1
		return n
	}
	n := c.addReplica(old.config, old.log.group)
	n.moves, n.images = old.moves+1, []world.Image{n.Disk.Image()}
	at := slices.IndexFunc(c.groups, func(group []*node) bool { return group[0].log.group == old.log.group })
	c.groups[at] = append(c.groups[at], n)
	if !c.healed && c.Chance(c.plan.copiedHosts) && c.mayDouble(old) {
		c.giveCopy(old, n)
	}
	return n
}

// splitAcrossASwap keeps later maps from a moving replica's old host and from two other sites, of which one or
// both are down meanwhile. Once the new host is in service, it parts those three from the rest, and starts them again.
// Each side then has three hosts, and maps that disagree on who the fifth replica is.
func splitAcrossASwap(n *injector, victims []*node) func() {
	twin := slices.MaxFunc(victims, func(a, b *node) int { return cmp.Compare(a.local.generation, b.local.generation) })
	old := slices.DeleteFunc(slices.Clone(victims), func(v *node) bool { return v == twin || v.Node != twin.Node })
	others := slices.DeleteFunc(shuffled(n.Rand, victims), func(v *node) bool { return v.Node == twin.Node || v.leads() })
	if len(others) < maxFaulty {
		return func() {}
	}
	behind, until := slices.Concat(others[:maxFaulty], old), n.Now()+n.plan.faultTime
	const longest = 10 * time.Second
	n.strike(staleMap, behind, longest)
	restart := n.strike(powerCut, others[:pick(n.Rand, 1, 1, 2)], longest)
	n.every(50*time.Millisecond, func() bool {
		if !twin.local.inService() {
			return n.Now() < until
		}
		n.strike(injection{kind: groupCut.kind, inject: onNetwork(partHosts)}, behind, n.Between(2*time.Second, 5*time.Second))
		restart()
		return false
	})
	return func() {}
}

// partHosts cuts the victims off from the rest of their group, even from another host of the same name.
func partHosts(n network, victims []*node) func() {
	side := func(h *world.Host) bool {
		return slices.ContainsFunc(victims, func(v *node) bool { return v.Host == h })
	}
	return n.cluster.intercept(func(from, to protocol.Node, _ []byte) bool {
		sender, receiver, _ := n.Filtered()
		return from.At(to.Site) == to && side(sender) != side(receiver)
	})
}

// forkMapLog cuts off the map's leader, and gives it many short commands that never commit. Its successor gets
// a few long ones, so the old leader comes back with a log that runs past the checkpoint that it needs.
// The map refuses all these commands. Other groups set their own pace, so their forks are short.
func forkMapLog(n *injector, victims []*node) func() {
	old, lasts := victims[0], n.Between(time.Second, 3*time.Second)
	propose := func(leader *node, commands, bytes int) {
		leader.Do(func() {
			for range commands {
				leader.server().Replica().Propose(clustermap.Command{Token: strings.Repeat("x", bytes)}.Encode())
			}
		})
	}
	n.strike(groupCut, victims, lasts)
	propose(old, spread(n.Rand, 10, 200), 1)
	until := n.Now() + lasts
	n.every(100*time.Millisecond, func() bool {
		atLeaderOf(protocol.Map)(&n.selector, func(leader ...*node) {
			if leader[0] != old {
				propose(leader[0], 1, max(n.plan.replica.LogBytes, n.plan.replica.CheckpointBytes)/4)
			}
		})
		return n.Now() < until
	})
	return func() {}
}
