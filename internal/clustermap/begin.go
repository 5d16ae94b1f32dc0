package clustermap

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// MaxGroups bounds the numbers that the groups of one role can be given.
	MaxGroups = 4096
	// endedJobsKept is how many jobs stay in the map after they end.
	endedJobsKept = 16
	// fullestPercent is how full a change may leave a shard, so that it has room to grow.
	fullestPercent = 85
)

// NewNodes names the nodes of a role's next groups.
func (m *Map) NewNodes(role protocol.Role, groups int) ([]protocol.Node, error) {
	first := map[protocol.Role]int{
		protocol.Validator: int(m.NextValidator), protocol.Coordinator: len(m.Topology.Coordinators), protocol.Shard: int(m.NextShard),
		protocol.Checker: int(m.NextChecker),
	}[role]
	for node := range m.Nodes {
		if node.Role == role {
			first = max(first, int(node.Group)+1)
		}
	}
	if most := min(maxGroupsInAJob, MaxGroups-first); groups < 1 || groups > most {
		return nil, fmt.Errorf("cannot add %d groups: use a number from 1 to %d", groups, most)
	}
	var nodes []protocol.Node
	for group := first; group < first+groups; group++ {
		nodes = append(nodes, groupOf(role, uint16(group))...)
	}
	return nodes, nil
}

func groupOf(role protocol.Role, group uint16) (nodes []protocol.Node) {
	for site := range protocol.Site(protocol.Sites) {
		nodes = append(nodes, protocol.Node{Role: role, Group: group, Site: site})
	}
	return nodes
}

// Add begins to add the nodes that [Map.NewNodes] named.
func (m *Map) Add(nodes map[protocol.Node]Endpoint) (*Job, error) {
	job, err := m.begin("add", Starting, sorted(nodes))
	if err != nil {
		return nil, err
	}
	for node, endpoint := range nodes {
		endpoint.Generation = job.Number // shuts out any earlier group of this number
		m.Nodes[node] = endpoint
	}
	if job.role() == protocol.Validator { // it is ready only once the coordinators answer it
		m.Topology.Validators = with(m.Topology.Validators, job.groups())
	}
	return job, nil
}

// DrainShard begins to move a shard's coins to the others, and then to remove it.
func (m *Map) DrainShard(group uint16, reports []health.Report) (*Job, error) {
	job, err := m.beginRemoval("drain and remove", Draining, protocol.Shard, group)
	if err != nil {
		return nil, err
	}
	return job, m.shrinkGoal(job.groups(), reports)
}

// shrinkGoal takes shards out of the goal, if the rest can do without them.
func (m *Map) shrinkGoal(going []uint16, reports []health.Report) error {
	staying := without(m.Topology.Goal.Shards, going)
	if len(staying) == 0 {
		return errors.New("no shard would be left to hold the coins: add one first")
	}
	var totalBytes, limitBytes int64
	status := m.Diagnose(reports)
	for _, group := range m.Topology.Shards {
		first := protocol.Node{Role: protocol.Shard, Group: group}
		leader := leaderOf(first, reports)
		if leader == nil || leader.Shard == nil {
			return fmt.Errorf("%s has no leader to say how full it is: see `kestrel status`", health.GroupName(first))
		}
		if slices.Contains(staying, group) && len(status.SoundSites(first)) < protocol.Sites {
			return fmt.Errorf("%s would take coins, and could not lose two sites: see `kestrel status`", health.GroupName(first))
		}
		totalBytes += leader.Shard.SetBytes
		if limit := leader.Shard.LimitBytes; limit > 0 && (limitBytes == 0 || limit < limitBytes) {
			limitBytes = limit
		}
	}
	if each := totalBytes / int64(len(staying)); limitBytes > 0 && each > limitBytes/100*fullestPercent {
		return fmt.Errorf("each remaining shard would hold %d MB, over %d%% of its room of %d MB: add a shard first, or raise the memory limit",
			each/1e6, fullestPercent, limitBytes/1e6)
	}
	m.Topology.Goal.Number = max(m.Topology.Goal.Number+1, m.Version)
	m.Topology.Goal.Shards = staying
	return nil
}

// RemoveValidator begins to remove the validator with a number from every site.
func (m *Map) RemoveValidator(group uint16, reports []health.Report) (*Job, error) {
	return m.removeEverywhere(protocol.Validator, group, reports)
}

// removeEverywhere begins to remove a validator or a checker from every site, if each keeps another that is ready.
func (m *Map) removeEverywhere(role protocol.Role, group uint16, reports []health.Report) (*Job, error) {
	job, err := m.beginRemoval("remove", Leaving, role, group)
	if err != nil {
		return nil, err
	}
	var served protocol.SiteSet
	for _, node := range m.InService() {
		if node.Role == role && !m.stamping(node) && isReady(node, reports) {
			served |= protocol.SetOf(node.Site)
		}
	}
	for site := range protocol.Site(protocol.Sites) {
		if !served.Has(site) {
			return nil, fmt.Errorf("site %s would have no %s that is ready: add or mend one first", site, role)
		}
	}
	return job, nil
}

func (m *Map) beginRemoval(verb string, step Step, role protocol.Role, group uint16) (*Job, error) {
	nodes := groupOf(role, group)
	if _, ok := m.Nodes[nodes[0]]; !ok {
		return nil, fmt.Errorf("the map has no %s: `kestrel status` lists the groups", health.GroupName(nodes[0]))
	}
	return m.begin(verb, step, nodes)
}

// Move begins to move some nodes of one site to new endpoints.
func (m *Map) Move(to map[protocol.Node]Endpoint, reports []health.Report) (*Job, error) {
	status := m.Diagnose(reports)
	job, err := m.begin("move", Copying, sorted(to))
	if err != nil {
		return nil, err
	}
	job.To = maps.Clone(to)
	for _, node := range job.Nodes {
		if _, ok := m.Nodes[node]; !ok || node.Site != job.Nodes[0].Site {
			return nil, fmt.Errorf("cannot move %s: name nodes of the map, all at one site", node)
		}
		if err := maySwap(node, status); err != nil {
			return nil, err
		}
		endpoint := to[node]
		endpoint.Generation = job.Number
		job.To[node] = endpoint
	}
	return job, nil
}

// maySwap returns an error unless a replica's group could bear the failure of either host in the
// middle of the swap, and of one more site. One that is sound needs all four others. One that is lost needs only a majority,
// since replacing it takes nothing away.
func maySwap(node protocol.Node, status health.Status) error {
	sound := status.SoundSites(node)
	needed := protocol.Majority
	if slices.Contains(sound, node.Site) {
		needed = protocol.Sites
	}
	if node.Role.HasLog() && len(sound) < needed {
		return fmt.Errorf("only %d replicas of %s are sound, so it cannot spare %s: mend the others first", len(sound), health.GroupName(node), node)
	}
	return nil
}

func (m *Map) begin(verb string, step Step, nodes []protocol.Node) (*Job, error) {
	if len(nodes) == 0 {
		return nil, fmt.Errorf("there is no node to %s", verb)
	}
	if underWay := m.AtWork(); len(underWay) >= maxJobsUnderWay {
		return nil, busy(underWay[0])
	}
	// A coordinator is added alone, so that it can learn a table of owners that is not changing.
	setsGoal := func(j *Job) bool {
		return (j.role() == protocol.Coordinator || j.role() == protocol.Shard) && !j.moves()
	}
	job := &Job{Number: m.Version, Nodes: nodes, Step: step}
	for _, other := range m.AtWork() {
		if setsGoal(job) && setsGoal(other) && (job.role() == protocol.Coordinator || other.role() == protocol.Coordinator) {
			return nil, busy(other)
		}
	}
	var names []string
	for _, node := range nodes {
		if other := m.JobOf(node); other != nil {
			return nil, busy(other)
		}
		if step == Copying {
			names = append(names, node.String())
		} else if node.Site == 0 {
			names = append(names, health.GroupName(node))
		}
	}
	job.What = verb + " " + strings.Join(names, ", ")
	m.addJob(job)
	return job, nil
}

// addJob forgets the oldest jobs that have ended, to make room.
func (m *Map) addJob(job *Job) {
	for len(m.Jobs)-len(m.UnderWay()) >= endedJobsKept {
		oldest := slices.IndexFunc(m.Jobs, func(j *Job) bool { return j.Step == Done })
		m.Jobs = slices.Delete(m.Jobs, oldest, oldest+1)
	}
	m.Jobs = append(m.Jobs, job)
}

func busy(job *Job) error {
	return fmt.Errorf("job %d (%s) is in the way: wait for it, or call it off", job.Number, job.What)
}

// CallOff turns a job round. Coins that have moved go back, but nodes that have moved stay.
func (m *Map) CallOff(number uint64, facts Facts) (*Job, error) {
	job, err := m.Job(number)
	if err != nil {
		return nil, err
	}
	switch {
	case job.CalledOff || job.Step == Done:
		return nil, fmt.Errorf("job %d has nothing left to call off", number)
	case job.Step == Starting || job.Step == Stamping:
		m.remove(job)
	case job.Step == Swapping && mayHaveTheVote(job, m.Diagnose(facts.Reports), facts):
		return nil, fmt.Errorf("job %d is too far on to be called off, since a new host may already have its replica's vote: wait for it", number)
	case job.Step == Leaving || job.Step == Waiting || job.moves():
		job.To = nil
		job.goOn(Done)
	case job.Step == Draining:
		m.growGoal(job)
	case job.role() == protocol.Shard:
		err = m.shrinkGoal(job.groups(), facts.Reports)
		job.goOn(Draining)
	default:
		return nil, fmt.Errorf("job %d cannot be called off: once it has started, a coordinator may be given payments, whose outcomes it keeps for ever", number)
	}
	job.CalledOff = true
	return job, err
}

// mayHaveTheVote reports whether stopping a job's new hosts might take away a voter that a group needs. One that does not
// answer may still vote, so the old host must be sound, or else three other sites, which can give it the vote back.
// Nor does one missed answer show that it is lost, so the swap is first given time to end by itself.
func mayHaveTheVote(job *Job, status health.Status, facts Facts) bool {
	overdue := !job.Since.IsZero() && facts.Now.Sub(job.Since).Abs() >= timing.Recover
	return !overdue || slices.ContainsFunc(sorted(job.To), func(node protocol.Node) bool {
		sound := status.SoundSites(node)
		return copyOf(node, facts.Copies) != nil || !slices.Contains(sound, node.Site) && len(sound) < protocol.Majority
	})
}

func with(groups, more []uint16) []uint16 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(groups, more))))
}

func without(groups, gone []uint16) []uint16 {
	return slices.DeleteFunc(slices.Clone(groups), func(group uint16) bool { return slices.Contains(gone, group) })
}
