package clustermap

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// What an entry of the log means is fixed for each level, since replicas of two releases apply it. Which reports go into an entry
// is the leader's choice, and this file helps it to choose. It only ever leaves something out, so a node that answers
// but is of no use counts as one that is lost. [Map.Apply] calls nothing here.

// Evidence returns what of some reports should count for a command.
func (m *Map) Evidence(c Command, reports []health.Report) []health.Report {
	reports = slices.Clone(reports)
	revoked, _, _ := protocol.HolderOf(c.Serial)
	switch {
	case c.Verb == Revoke && revoked.Role.HasCoinKey(), c.Verb == Remove && c.Role.HasCoinKey():
		idle := health.Idle(reports, &m.Topology)
		return slices.DeleteFunc(reports, func(r health.Report) bool { return slices.Contains(idle, r.Node) })
	case c.Verb == Advance && !m.Topology.Stamped:
		// Stamps may be required once three sites could get them, each from a checker of its own.
		stamped := m.Topology
		stamped.Stamped = true
		idle := health.Idle(reports, &stamped)
		for i, r := range reports {
			serves := func(checker health.Report) bool {
				return checker.Node.Site == r.Node.Site && r.Validator.Reaches(checker.Node) && !slices.Contains(idle, checker.Node)
			}
			if r.Validator != nil && !slices.ContainsFunc(reports, serves) {
				reports[i].Validator = nil
			}
		}
	}
	return reports
}

// Stragglers lists the nodes that answer and hold up a job, which could go on if they were lost. They have yet to learn of new groups,
// and are at two sites or fewer. Or they are replicas of a drained shard that a majority says is empty, and say otherwise.
func (m *Map) Stragglers(reports []health.Report) (nodes []protocol.Node) {
	for _, job := range m.AtWork() {
		var unaware []protocol.Node
		var sites protocol.SiteSet
		for _, r := range reports {
			switch {
			case job.Step == Announcing && r.MapVersion < job.Announced:
				unaware, sites = append(unaware, r.Node), sites|protocol.SetOf(r.Node.Site)
			case job.Step != Draining || !slices.Contains(job.Nodes, r.Node):
			case r.Shard != nil && !r.Shard.Empty() && !r.Outvoted() && saysEmpty(r.Node, reports):
				nodes = append(nodes, r.Node)
			}
		}
		if sites.Len() <= protocol.Sites-protocol.Majority {
			nodes = append(nodes, unaware...)
		}
	}
	return nodes
}

// Hidden lists the replicas whose word a job needs, that have given no report, and that their peers say are running.
// They are the nodes that the job starts or moves, and the leaders of the groups that do its work. If none of such a group answers, any may lead.
func (m *Map) Hidden(reports []health.Report) (nodes []protocol.Node) {
	answered := map[protocol.Node]bool{}
	for _, r := range reports {
		answered[r.Node] = true
	}
	for _, job := range m.AtWork() {
		shifts := job.shiftsRanges()
		needed := job.Nodes
		if shifts {
			needed = slices.Concat(needed, m.Topology.Nodes(protocol.Coordinator))
		}
		for _, node := range needed {
			hears := func(peer health.Report) bool {
				linked := peer.Ready && peer.Node.At(node.Site) == node && !peer.Links.Down.Has(node.Site)
				return linked && (!shifts || peer.Links.Leader.Has(node.Site))
			}
			whollySilent := !slices.ContainsFunc(groupOf(node.Role, node.Group), func(peer protocol.Node) bool { return answered[peer] })
			if node.Role.HasLog() && !answered[node] && (shifts && whollySilent || slices.ContainsFunc(reports, hears)) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (j *Job) shiftsRanges() bool { return j.Step == Spreading || j.Step == Draining }

// AwaitsLeaderOf reports whether some job can end only on the word of the leader of a replica's group.
func (m *Map) AwaitsLeaderOf(replica protocol.Node) bool {
	return slices.ContainsFunc(m.AtWork(), func(job *Job) bool {
		return job.shiftsRanges() && (replica.Role == protocol.Coordinator || slices.Contains(job.Nodes, replica))
	})
}
