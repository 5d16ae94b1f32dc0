package health

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// A Level says how bad something is.
type Level string

// The levels, from best to worst.
const (
	Healthy  Level = "healthy"
	Degraded Level = "degraded" // payments settle, but someone should look
	Critical Level = "critical" // some payments cannot settle, or the money is in question
)

// A Status is the diagnosis of a whole cluster.
type Status struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
	// Settling is true when every group has a leader and a majority, validators serve at two sites, and nothing shows that payments are stopped.
	Settling bool `json:"settling"`
	// SitesToSpare is how many more sites can be lost, whichever they are, with payments still settling.
	SitesToSpare int       `json:"sites_to_spare"`
	Problems     []Problem `json:"problems"` // worst first
	MapVersion   uint64    `json:"map_version"`
	Jobs         []Job     `json:"jobs"` // the changes under way
	// Waits lists the groups that wait for absent sites, or for the operator's word.
	Waits   []ProofWait `json:"waits"`
	Reboots Reboots     `json:"reboots,omitzero"`

	ClusterLevel release.Level `json:"cluster_level"` // that the map holds
	Releases     []Release     `json:"releases"`

	Groups        []Group `json:"groups"`
	Coins         int64   `json:"coins"`
	InDoubt       int     `json:"in_doubt"`
	OldestDoubtMS int64   `json:"oldest_doubt_ms"`
	LastAudit     *Audit  `json:"last_audit,omitempty"`

	// Delays says where payments have waited in the last few seconds, and Slowest names the worst place and its likely cause.
	Delays  []Delay `json:"delays,omitempty"`
	Slowest string  `json:"slowest,omitempty"`

	Backups []Backup `json:"backups,omitempty"`
	Notes   []string `json:"notes,omitempty"` // advice that does not change the level

	hindered bool // some payments are refused, though others settle
	cluster  Cluster
	shared   []protocol.SiteSet // see sharedMachines
	// unforked, if some nodes have another map, is the cluster without them. They refuse any node that has been added or moved since the fork.
	unforked *Status
}

// A Problem is something wrong, and what to do about it.
type Problem struct {
	Level  Level  `json:"level"`
	What   string `json:"what"`
	Remedy string `json:"remedy"`
}

// A Job is a change to the cluster that takes time.
type Job struct {
	Number    uint64 `json:"number"`
	What      string `json:"what"`
	Step      string `json:"step"`
	Progress  string `json:"progress"` // what the step is waiting for
	CalledOff bool   `json:"called_off"`
}

func (j Job) String() string {
	text := fmt.Sprintf("Job %d (%s)", j.Number, j.What)
	if j.CalledOff {
		text += ", called off"
	}
	if text += ": " + j.Step; j.Progress != "" {
		text += "; " + j.Progress
	}
	return text + "."
}

// A Group is the nodes of one role and number, one in each site.
type Group struct {
	Name string `json:"name"`
	// States holds, by site, a replica's own state or one of those below.
	States [protocol.Sites]string `json:"states"`

	first   protocol.Node           // the member at site a
	members [protocol.Sites]*Report // nil where there was no answer
	holders [protocol.Sites]*Report // the members, but for any whose vote has passed to its new host
	leader  *Report
	voting  voting
	slow    protocol.SiteSet // see findSlowClocks
	passed  bool             // test payments have settled there since the reports were made

	refutations [protocol.Sites]string // of the word for each holder that has a vote
}

// GroupName returns a node's name without its site, like "shard-3".
func GroupName(n protocol.Node) string { return fmt.Sprintf("%s-%d", n.Role, n.Group) }

// States that only a view of the whole cluster can tell, and a validator's two.
const (
	stateSilent      = "silent"
	stateFull        = "full"
	stateLagging     = "lagging"
	stateStuck       = "stuck"
	stateDeposed     = "deposed"
	stateDamaged     = "damaged"
	stateFilling     = "filling"
	stateUnconfirmed = "unconfirmed"
	stateOutvoted    = "outvoted"
	stateServing     = "serving"
	stateWaiting     = "waiting"
)

// maxLagEntries is how far a follower may trail its leader and still be counted
// on: about ten seconds of a busy log, far more than the skew between reports.
const maxLagEntries = 2000

// A Cluster is what the map says that the nodes' reports should show.
type Cluster struct {
	Nodes []protocol.Node // in service
	// Ranges is how many the shards should own in all. While some are moving, reports of different moments may be off by RangesInFlight.
	Ranges, RangesInFlight int
	// LacksMap and OtherMap name the nodes that have had time to learn a newer map and have not, and those whose copy is of another line of versions.
	LacksMap, OtherMap []string
	LacksCoinKey       []string // the nodes that lack a version which is in use
	Revoked            []string // the nodes that are shut out, and so are silent
	StuckJobs          []string // those that have long got no further
	Unstamped          bool     // coordinators do not yet require stamps
	// Arrivals are the reports of the new hosts of nodes that are moving. They enter only the count of votes.
	Arrivals []Report
}

// Diagnose judges the cluster by the reports of those of its nodes that answered.
func (c Cluster) Diagnose(reports []Report) Status {
	s := Status{Groups: c.arrange(reports), Problems: []Problem{}, Jobs: []Job{}, Waits: []ProofWait{}, cluster: c, shared: sharedMachines(reports)}
	for i := range s.Groups {
		s.Groups[i].countVotes(reports, c.Arrivals)
	}
	s.Releases = Releases(reports)
	s.addUp(reports)
	s.findDelays(reports)
	if len(c.OtherMap) > 0 {
		rest := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return slices.Contains(c.OtherMap, r.Node.String()) })
		s.unforked = &Status{Groups: c.arrange(rest), cluster: c}
	}
	s.countSpareSites()
	s.findProblems(c, reports)
	s.judgeReboots(reports)
	s.conclude(len(reports) > 0)
	return s
}

// Unasked is the status of a cluster that could not be asked. It says nothing of payments.
func Unasked(why error) Status {
	problem := Problem{Degraded, why.Error(), "Ask again with an operator's credential that has not been revoked."}
	return Status{Level: Degraded, Summary: "The cluster could not be asked how it is.", Problems: []Problem{problem}, Jobs: []Job{}, Waits: []ProofWait{}, Groups: []Group{}, Releases: []Release{}}
}

func (c Cluster) arrange(reports []Report) []Group {
	byNode := make(map[protocol.Node]*Report, len(reports))
	for i := range reports {
		byNode[reports[i].Node] = &reports[i]
	}
	passed := c.testsPassed(reports)
	var groups []Group
	for _, n := range c.Nodes {
		if n.Site == 0 {
			groups = append(groups, newGroup(n, byNode, passed))
		}
	}
	if len(reports) > 0 {
		median := MedianClock(reports)
		for i := range groups {
			groups[i].findSlowClocks(median)
		}
	}
	return groups
}

// testsPassed reports whether test payments have settled at every coordinator and shard. A validator may be stolen,
// so its word counts only if another site bears it out, or if no validator contradicts it.
func (c Cluster) testsPassed(reports []Report) bool {
	var passing protocol.SiteSet
	contradicted := false
	for _, r := range reports {
		if r.Validator.refuses() {
			contradicted = true
		} else if r.Validator != nil && r.Validator.Passed && !slices.Contains(c.LacksCoinKey, r.Node.String()) { // or it tested with an old version
			passing |= protocol.SetOf(r.Node.Site)
		}
	}
	return passing.Len() > 1 || passing != 0 && !contradicted
}

// findSlowClocks notes a coordinator's replicas whose clocks are behind. The group's time is that which three
// clocks have reached, so with only two right ones left it would fall behind, and call payments too early.
func (g *Group) findSlowClocks(median time.Time) {
	for _, r := range g.members {
		if r != nil && g.first.Role == protocol.Coordinator && median.Sub(r.Clock) > maxClockSkew {
			g.slow |= protocol.SetOf(r.Node.Site)
		}
	}
}

func newGroup(first protocol.Node, byNode map[protocol.Node]*Report, passed bool) Group {
	g := Group{Name: GroupName(first), first: first, passed: passed}
	for site := range protocol.Site(protocol.Sites) {
		r := byNode[first.At(site)]
		g.members[site] = r
		if r != nil && r.Leads() && (g.leader == nil || r.Replica.Term > g.leader.Replica.Term) {
			g.leader = r
		}
	}
	for site, r := range g.members {
		g.States[site] = g.stateOf(r)
	}
	return g
}

func (g *Group) stateOf(r *Report) string {
	switch {
	case r == nil:
		return stateSilent
	case r.Disk != nil && r.Disk.Full:
		return stateFull
	case r.Replica == nil && r.Ready:
		return stateServing
	case r.Replica == nil:
		return stateWaiting
	case r.Leads() && r != g.leader:
		return stateDeposed
	case r.Replica.Votes() && g.leader != nil && r.Replica.Committed+maxLagEntries < g.leader.Replica.Committed:
		return stateLagging
	case r.Replica.Votes() && r.Replica.Stuck:
		return stateStuck
	case r.Replica.Votes() && r.Replica.Outvoted:
		return stateOutvoted
	case r.Replica.Votes() && r.Replica.Damaged:
		return stateDamaged
	case r.Replica.Votes() && r.Replica.Filling:
		return stateFilling
	case r.Replica.Votes() && !r.Replica.Witness:
		return stateUnconfirmed
	}
	return r.Replica.State
}

func (g *Group) replicated() bool { return g.first.Role.HasLog() }

// settles reports whether payments need the group's majority. They do without the map's.
func (g *Group) settles() bool { return g.replicated() && g.first.Role != protocol.Map }

// inQuestion reports whether payments need the group, and only its members' reports can say that it works.
// A member that does not answer us may well answer its peers, so test payments outweigh its silence.
func (g *Group) inQuestion() bool {
	return g.settles() && !(g.passed && slices.Contains(g.members[:], nil))
}

// electing reports whether the group is in question, and has the votes to choose the leader that it lacks.
func (g *Group) electing() bool {
	return g.inQuestion() && g.voters() >= protocol.Majority && !g.led()
}

// An Election is one spell in which a group that payments need has a majority but no leader. That may pass in a moment.
type Election struct {
	Group string
	After uint64 // the term of the last leader that committed anything, which tells one spell from the next
}

// Elections lists those under way, and reports whether anything else is critical.
func (s Status) Elections() (elections []Election, otherwiseCritical bool) {
	for _, g := range s.Groups {
		if r := g.furthest(); r != nil && g.electing() {
			elections = append(elections, Election{g.Name, r.Replica.CommittedTerm})
		}
	}
	return elections, slices.ContainsFunc(s.Problems, func(p Problem) bool { return p.Level == Critical && p.Remedy != electionRemedy })
}

// SoundSites lists the sites at which a node's group has a member that it can count on.
func (s Status) SoundSites(n protocol.Node) []protocol.Site {
	return sitesWhere(func(site protocol.Site) bool {
		return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.first == n.At(0) && g.sound(site) })
	})
}

// sound reports whether the group can count on its member at a site.
func (g *Group) sound(site protocol.Site) bool {
	r, state := g.members[site], g.States[site]
	return r != nil && r.Ready && state != stateLagging && state != stateStuck && state != stateDeposed
}

// voters counts damaged members too, which vote for as long as they run, and those that are filling or are no witnesses.
func (g *Group) voters() int {
	return len(sitesWhere(func(site protocol.Site) bool {
		behind := g.States[site] == stateStuck || g.States[site] == stateLagging // or so it seems, from reports of different moments
		return g.sound(site) || slices.Contains([]string{stateDamaged, stateFilling, stateOutvoted, stateUnconfirmed}, g.States[site]) || g.passed && behind
	}))
}

// witnesses counts the members whose word counts towards the two that an outcome needs.
func (g *Group) witnesses() int {
	return len(sitesWhere(func(site protocol.Site) bool {
		r := g.members[site]
		return r != nil && r.Replica != nil && r.Replica.Witness
	}))
}

func sitesWhere(test func(protocol.Site) bool) []protocol.Site {
	var sites []protocol.Site
	for site := range protocol.Site(protocol.Sites) {
		if test(site) {
			sites = append(sites, site)
		}
	}
	return sites
}

// furthest returns the member that has applied most of the log, or nil. With no
// leader it is the best account of the group that there is.
func (g *Group) furthest() *Report {
	if g.leader != nil {
		return g.leader
	}
	var best *Report
	for _, r := range g.members {
		if r != nil && r.Replica != nil && (best == nil || r.Replica.Applied > best.Replica.Applied) {
			best = r
		}
	}
	return best
}

func (s *Status) addUp(reports []Report) {
	for _, g := range s.Groups {
		switch r := g.furthest(); {
		case r == nil:
		case r.Shard != nil:
			s.Coins += r.Shard.Coins
		case r.Coordinator != nil:
			s.InDoubt += r.Coordinator.InDoubt
			s.OldestDoubtMS = max(s.OldestDoubtMS, r.Coordinator.OldestDoubtMS)
		}
	}
	for _, r := range reports {
		if r.Validator == nil || r.Validator.LastAudit == nil {
			continue
		}
		if audit := r.Validator.LastAudit; s.LastAudit == nil || audit.Number > s.LastAudit.Number {
			s.LastAudit = audit
		}
	}
}

func (s *Status) servingSites() []protocol.Site {
	return sitesWhere(func(site protocol.Site) bool {
		return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.first.Role == protocol.Validator && g.sound(site) })
	})
}

func (s *Status) countSpareSites() {
	s.Settling = len(s.servingSites()) > 0
	for _, g := range s.Groups {
		if g.inQuestion() {
			s.Settling = s.Settling && g.led() && g.voters() >= protocol.Majority
		}
	}
	if s.Settling {
		s.SitesToSpare = s.sitesToSpare()
	}
}

func (s *Status) conclude(answered bool) {
	s.Level = Healthy
	if len(s.Problems) > 0 {
		s.Level = s.Problems[0].Level
	}
	switch {
	case !answered:
		s.Summary = "No node answers, so nothing shows that payments can settle."
	case !s.Settling:
		s.Summary = `Some or all payments cannot settle, and are told "try again".`
	case s.hindered:
		s.Summary = "Some payments are being refused."
	case s.Level == Critical:
		s.Summary = "The money may be wrong, though payments have not stopped."
	case s.SitesToSpare == 0:
		s.Summary = "Payments are settling, but the loss of one more site could stop them."
	case s.SitesToSpare == 1:
		s.Summary = "Payments are settling. One more site can be lost."
	default:
		s.Summary = "Payments are settling. Any two sites can be lost."
	}
}
