package clustermap

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A job makes progress only when less is left of some part of its work than ever before in that step.
// Doing again what was done and lost is none, so a job that goes round in circles counts as standing still.

// workLeft says how much is left of each part of a step's work. A part of which the facts say nothing is left out.
func (j *Job) workLeft(m *Map, facts Facts) map[string]int64 {
	left := map[string]int64{}
	switch j.Step {
	case Starting, Joining:
		for _, node := range j.Nodes {
			if isReady(node, facts.Reports) {
				left[node.String()] = 0
			}
		}
	case Announcing:
		knowing := slices.DeleteFunc(slices.Clone(facts.Reports), func(r health.Report) bool { return r.MapVersion < j.Announced })
		left["nodes"] = int64(len(m.Nodes) - len(knowing))
	case Spreading, Draining:
		for _, group := range m.Topology.Coordinators {
			leader, goal := leaderOf(protocol.Node{Role: protocol.Coordinator, Group: group}, facts.Reports), m.Topology.Goal
			if leader != nil && leader.Coordinator != nil && leader.Coordinator.Progress.Goal == goal.Number {
				part := fmt.Sprintf("%s to %d by %d", health.GroupName(leader.Node), goal.Coordinators, len(goal.Shards)) // another job may add to the work
				left[part] = int64(leader.Coordinator.Progress.Left)
			}
		}
	case Copying:
		for node := range j.To {
			if r := copyOf(node, facts.Copies); r != nil {
				left[fmt.Sprint(node, " ", stageOf(r))] = r.Copy.BytesToFetch
			}
		}
	case Swapping:
		left["nodes"] = int64(len(j.To))
	}
	return left
}

// stageOf names what a node's new host is fetching. It counts the bytes of each stage only once it has come to that.
func stageOf(host *health.Report) string {
	switch {
	case host.Copy.Complete:
		return "complete"
	case host.Copy.BytesToFetch == 0:
		return "started"
	case host.Replica != nil && host.Replica.Applied > 0:
		return "outcomes"
	}
	return "checkpoint"
}

// getsFurther notes what is left of the work, and reports whether any part has got further than before.
func (j *Job) getsFurther(left map[string]int64) (further bool) {
	if j.Least == nil {
		j.Least = map[string]int64{}
	}
	for part, amount := range left {
		if least, known := j.Least[part]; !known || amount < least {
			j.Least[part], further = amount, true
		}
	}
	return further
}
