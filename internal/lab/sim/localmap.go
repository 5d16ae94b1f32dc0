package sim

import (
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// A localMap is one host's copy of the map, which survives everything.
type localMap struct {
	name       protocol.Node
	topology   *protocol.Topology
	generation uint64                   // of the host
	version    *clustermap.Map          // nil in a run without the real map
	hash       []byte                   // of that version
	addresses  map[protocol.Node]uint64 // the generation that each name stands for
	withheld   int                      // later versions are, by so many faults
}

// adopt makes a version the process's own. It reports whether that still has a use for the process.
func (l *localMap) adopt(m *clustermap.Map, hash []byte) (wanted bool) {
	l.version, l.hash, l.topology, l.addresses = m, hash, &m.Topology, map[protocol.Node]uint64{}
	for name, e := range m.Nodes {
		l.addresses[name] = e.Generation
	}
	wanted = m.Nodes[l.name].Generation == l.generation
	for _, job := range m.UnderWay() {
		for name, e := range job.To {
			other := name
			other.OtherHost = true
			if l.addresses[other] = e.Generation; name == l.name && e.Generation == l.generation {
				l.addresses[other], wanted = m.Nodes[name].Generation, true
			}
		}
	}
	return wanted
}

// tell gives a process what it needs of the node's map, as package node does.
func (l *localMap) tell(p env.Process) {
	p.(mapUser).SetTopology(l.topology)
	if s, replica := p.(*server.Server); replica && l.version != nil {
		s.SetMapVersion(l.version.Version)
		s.SetArriving(!l.inService())
		s.SetMoving(l.swapping())
	}
}

func (l *localMap) inService() bool { return l.version.Nodes[l.name].Generation == l.generation }

func (l *localMap) swapping() bool { return l.version.Swaps(l.name) }

// report is what the node says at its admin port.
func (n *node) report() health.Report {
	l := &n.local
	r := health.Report{Node: n.Node, Clock: n.sim.wall().Add(n.ClockError)}
	if d, validator := n.Process().(*dispatch.Dispatcher); validator {
		if r.Ready = d.Ready(); len(l.topology.Checkers) > 0 {
			r.Validator = new(health.Validator)
			r.Validator.Checker, _ = d.Checkers().Report()
		}
	} else if n.Node.Role == protocol.Checker {
		r.Ready = true
	} else {
		r = n.inspect()
		r.Ready = r.Ready && r.Replica.Witness
	}
	if r.Copy == nil && !l.inService() {
		r.Copy = &health.Copy{Complete: !n.Node.Role.HasLog()}
	}
	r.MapVersion, r.MapHash = l.version.Version, l.hash
	r.Program = health.Program{Release: "simulated", Levels: release.Own()}
	return r
}
