package clustermap

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A Job is a change that takes time. A group is in one job at a time.
type Job struct {
	Number    uint64          `json:"number"` // the version of the map in which it began
	What      string          `json:"what"`
	Nodes     []protocol.Node `json:"nodes"`
	Step      Step            `json:"step"`
	Progress  string          `json:"progress"` // what the step is waiting for
	Since     time.Time       `json:"since"`    // when the map's leader first saw the step
	CalledOff bool            `json:"called_off"`
	// ProgressAt is when the step began, or last got further than it had been before.
	ProgressAt time.Time `json:"progress_at,omitzero"`
	// Least has the least that has been left of each part of the step's work; see [Job.workLeft].
	Least map[string]int64 `json:"least,omitempty"`

	// Founders has the token of the one process that may found each new replica.
	Founders map[protocol.Node]string `json:"founders,omitempty"`
	// Announced is the version of the map whose topology first had the new groups.
	Announced uint64 `json:"announced,omitempty"`
	// To has the new endpoints of the nodes that have yet to move.
	To map[protocol.Node]Endpoint `json:"to,omitempty"`
	// Cut is the retention for which the job waits. Such a job concerns no node.
	Cut *Cut `json:"cut,omitempty"`
}

// A Step is how far a job has come.
type Step string

// New nodes are Starting. Then groups are Announcing and Spreading, and checkers are Stamping. A shard that is to
// go is Draining, and a validator or a checker Leaving. Nodes that move are Copying, Swapping, and then Joining. A [Cut] is Waiting.
const (
	Starting   Step = "starting"   // until all five nodes of each new group are ready, but for those at lost sites
	Announcing Step = "announcing" // until every node that answers knows of them; but see [Map.Stragglers]
	Spreading  Step = "spreading"  // until the groups have reached the goal
	Stamping   Step = "stamping"   // until validators have had time to use them, and then stamps are required
	Draining   Step = "draining"   // likewise, and then the shard is removed
	Leaving    Step = "leaving"    // until providers have had time to learn of it
	Copying    Step = "copying"    // until each new process has caught up with its group
	Swapping   Step = "swapping"   // until each has taken the old one's vote, and then its place in the map
	Joining    Step = "joining"    // until each is ready
	Waiting    Step = "waiting"    // until the operators have had a day in which to call it off
	Done       Step = "done"
)

// Summary is the job as the status shows it.
func (j *Job) Summary() health.Job {
	return health.Job{Number: j.Number, What: j.What, Step: string(j.Step), Progress: j.Progress, CalledOff: j.CalledOff}
}

func (j *Job) moves() bool { return j.Step == Copying || j.Step == Swapping || j.Step == Joining }

func (j *Job) role() protocol.Role { return j.Nodes[0].Role }

func (j *Job) groups() (groups []uint16) {
	for _, node := range j.Nodes {
		groups = append(groups, node.Group)
	}
	return slices.Compact(groups)
}

func (j *Job) goOn(step Step) {
	j.Step, j.Progress, j.Since, j.Founders, j.Least = step, "", time.Time{}, nil, nil
}

// UnderWay lists the jobs that have not ended.
func (m *Map) UnderWay() []*Job {
	return slices.DeleteFunc(slices.Clone(m.Jobs), func(j *Job) bool { return j.Step == Done })
}

// AtWork lists the jobs under way that go by the nodes' reports.
func (m *Map) AtWork() []*Job {
	return slices.DeleteFunc(m.UnderWay(), func(j *Job) bool { return j.Step == Waiting })
}

// Job returns the job with a number.
func (m *Map) Job(number uint64) (*Job, error) {
	if i := slices.IndexFunc(m.Jobs, func(j *Job) bool { return j.Number == number }); i >= 0 {
		return m.Jobs[i], nil
	}
	return nil, fmt.Errorf("the map has no job %d: `kestrel status` lists those under way", number)
}

// JobOf returns the job under way that concerns a node's group, or nil.
func (m *Map) JobOf(node protocol.Node) *Job {
	for _, job := range m.UnderWay() {
		if slices.ContainsFunc(job.Nodes, func(n protocol.Node) bool { return n.At(node.Site) == node }) {
			return job
		}
	}
	return nil
}

// Arriving returns the processes that jobs are waiting for: new nodes, and moving nodes at their new hosts.
func (m *Map) Arriving() map[protocol.Node]Endpoint {
	arriving := map[protocol.Node]Endpoint{}
	for _, job := range m.UnderWay() {
		for _, node := range job.Nodes {
			if to, moving := job.To[node]; moving {
				arriving[node] = to
			} else if job.Step == Starting {
				arriving[node] = m.Nodes[node]
			}
		}
	}
	return arriving
}

// Swaps reports whether the map wants a node's new host to take the old one's vote, which it may already have.
func (m *Map) Swaps(node protocol.Node) bool {
	job := m.JobOf(node)
	return job != nil && job.Step == Swapping && job.To[node] != Endpoint{}
}

// AwaitsFounder reports whether a node is a new replica that no process has been allowed to found.
func (m *Map) AwaitsFounder(node protocol.Node) bool {
	job := m.JobOf(node)
	return job != nil && job.Step == Starting && node.Role.HasLog() && job.Founders[node] == ""
}

// Founder returns the token of the process that may found a replica, if its group is still starting.
func (m *Map) Founder(node protocol.Node) string {
	if job := m.JobOf(node); job != nil {
		return job.Founders[node]
	}
	return ""
}

// ClaimFounding gives the right to found a replica to the first token that asks. The token is in
// the replica's data directory, and is gone for good before the replica first votes. So no lost
// disk or copied bundle can found it again: it joins as a learner, like any replica with an empty disk.
func (m *Map) ClaimFounding(node protocol.Node, token string) {
	if !m.AwaitsFounder(node) {
		return
	}
	job := m.JobOf(node)
	if job.Founders == nil {
		job.Founders = map[protocol.Node]string{}
	}
	job.Founders[node] = token
}
