package sim

import (
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A localMap is one host's copy of the real map, which survives everything.
type localMap struct {
	node       *node
	generation uint64                   // of the host
	version    *clustermap.Map          // nil in a run without the real map
	addresses  map[protocol.Node]uint64 // the generation that each name stands for
	withheld   int                      // later versions are, by so many faults
}

// adopt makes a version the process's own. The process exits if that has no more use for it.
func (l *localMap) adopt(m *clustermap.Map) {
	n := l.node
	l.version, n.topology, l.addresses = m, &m.Topology, map[protocol.Node]uint64{}
	for name, e := range m.Nodes {
		l.addresses[name] = e.Generation
	}
	wanted := m.Nodes[n.Node].Generation == l.generation
	for _, job := range m.UnderWay() {
		for name, e := range job.To {
			other := name
			other.OtherHost = true
			if l.addresses[other] = e.Generation; name == n.Node && e.Generation == l.generation {
				l.addresses[other], wanted = m.Nodes[name].Generation, true
			}
		}
	}
	if wanted {
		n.Do(func() { l.tell(n.Process()) })
	} else {
		n.cluster.retire(n)
	}
}

// tell gives a process what it needs of the node's map, as package node does.
func (l *localMap) tell(p env.Process) {
	p.(mapUser).SetTopology(l.node.topology)
	if s, replica := p.(*server.Server); replica && l.version != nil {
		s.SetMapVersion(l.version.Version)
		s.SetArriving(!l.inService())
		s.SetMoving(l.swapping())
	}
}

func (l *localMap) inService() bool { return l.version.Nodes[l.node.Node].Generation == l.generation }

func (l *localMap) swapping() bool {
	job := l.version.JobOf(l.node.Node)
	return job != nil && job.Step == clustermap.Swapping && job.To[l.node.Node] != clustermap.Endpoint{}
}

// report is what the node says at its admin port.
func (l *localMap) report() health.Report {
	n := l.node
	r := health.Report{Node: n.Node, Ready: true, Clock: n.cluster.wall().Add(n.ClockError)}
	if n.Node.Role != protocol.Validator {
		r = n.inspect()
		r.Ready = r.Ready && r.Replica.Witness
	}
	if r.Copy == nil && !l.inService() {
		r.Copy = &health.Copy{}
	}
	r.MapVersion, r.MapHash = l.version.Version, l.version.HashOf(l.version.Version)
	return r
}
