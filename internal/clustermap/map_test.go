package clustermap

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func named(name string) protocol.Node { return must(protocol.ParseNode(name)) }

// A rig is a map, and the reports of a cluster that does as it is told unless a test says otherwise.
type rig struct {
	*testing.T
	*Map
	port   int
	now    time.Time
	silent []protocol.Node
	change func(*health.Report)
}

func newRig(t *testing.T) *rig {
	layout := protocol.Layout{Validators: 1, Coordinators: 2, Shards: 2}
	r := &rig{T: t, now: time.Unix(1e9, 0), change: func(*health.Report) {}}
	r.Map = New(layout, r.place(layout.Nodes(protocol.Validator, protocol.Coordinator, protocol.Shard, protocol.Map)...))
	r.Ranges = 0 // its shards report none
	r.Map = r.Next()
	return r
}

func (r *rig) place(nodes ...protocol.Node) map[protocol.Node]Endpoint {
	endpoints := map[protocol.Node]Endpoint{}
	for _, node := range nodes {
		r.port += 3
		endpoint := Endpoint{Host: "host", PeerPort: r.port, AdminPort: r.port + 1}
		if node.Role == protocol.Validator {
			endpoint.APIPort = r.port + 2
		}
		endpoints[node] = endpoint
	}
	return endpoints
}

// reports has every group led from site a, and every shard 40% full.
func (r *rig) reports() (reports []health.Report) {
	for _, node := range r.AllNodes() {
		report := health.Report{Node: node, Ready: true, MapVersion: r.Version, Replica: &health.Replica{State: health.Following, Witness: true}}
		if node.Site == 0 {
			report.Replica.State = health.Leading
		}
		switch node.Role {
		case protocol.Validator:
			report.Replica = nil
		case protocol.Coordinator:
			report.Coordinator = &health.Coordinator{Progress: protocol.Progress{Goal: r.Topology.Goal.Number, Reached: r.Topology.Goal.Digest()}}
		case protocol.Shard:
			report.Shard = &health.Shard{SetBytes: 400e6, LimitBytes: 1000e6}
		}
		if r.change(&report); !slices.Contains(r.silent, node) {
			reports = append(reports, report)
		}
	}
	return reports
}

// expect lets the jobs go as far as they can, and checks where the latest has got to.
func (r *rig) expect(step Step, progress string, copies ...health.Report) {
	r.Helper()
	for next := r.Map; next != nil; next = r.Advance(Facts{r.now, r.reports(), copies}) {
		r.Map = must(Decode(next.Encode()))
	}
	if job := r.Jobs[len(r.Jobs)-1]; job.Step != step || !strings.Contains(job.Progress, progress) {
		r.Fatalf("got %s, want it %s: %s", job.Summary(), step, progress)
	}
}

func (r *rig) facts(copies ...health.Report) Facts { return Facts{r.now, r.reports(), copies} }

func (r *rig) add(role protocol.Role) (*Job, error) {
	r.Map = r.Next()
	return r.Add(r.place(must(r.NewNodes(role, 1))...))
}

func refused(t *testing.T, reason string) func(*Job, error) {
	return func(_ *Job, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

func TestOnlyListedProvidersAndUnrevokedCallersAreAdmitted(t *testing.T) {
	m := newRig(t).Map
	m.Accept("bank", "1")
	m.Accept("bank", "2")
	m.Revoked = []string{"4"}
	if m.Revoke("bank", "1") != nil || m.Revoke("bank", "1") == nil || m.Limit("bnak", 1) == nil || m.Next().Limit("bank", -1) == nil {
		t.Error("a good change was refused, or a bad one made")
	}
	got := []bool{
		m.Admits(protocol.Provider, "bank", "1"), m.Admits(protocol.Provider, "bank", "2"), m.Admits(protocol.Provider, "other", "2"),
		m.Admits(protocol.Auditor, "one", "3"), m.Admits(protocol.Auditor, "one", "4"),
	}
	if !slices.Equal(got, []bool{false, true, false, true, false}) {
		t.Errorf("admitted: %v", got)
	}
}

func TestANewShardGetsCoinsOnlyOnceItIsWholeAndKnown(t *testing.T) {
	r := newRig(t)
	r.silent = []protocol.Node{named("shard-2-e")}
	must(r.add(protocol.Shard))
	r.expect(Starting, "shard-2-e is not")
	if status := r.Diagnose(r.reports()); status.Level != health.Healthy || len(status.Jobs) != 1 {
		t.Errorf("a group that is starting made the status %+v", status)
	}

	r.silent, r.change = nil, func(report *health.Report) { report.MapVersion = 1 }
	if r.expect(Announcing, "older map"); r.Topology.Goal.Number != 0 {
		t.Error("the goal was set before the nodes knew of the shard")
	}
	r.change = func(*health.Report) {}
	if r.expect(Done, ""); !slices.Equal(r.Topology.Goal.Shards, []uint16{0, 1, 2}) {
		t.Errorf("the goal is %v", r.Topology.Goal)
	}
}

func TestOnlyTheFirstProcessToAskFoundsAReplica(t *testing.T) {
	r, node := newRig(t), named("shard-2-a")
	must(r.add(protocol.Shard))
	r.ClaimFounding(node, "first")
	r.ClaimFounding(node, "second")
	if got := r.Founder(node); got != "first" {
		t.Errorf("the founder is %q", got)
	}
	r.expect(Done, "")
	if r.AwaitsFounder(node) || r.AwaitsFounder(node.At(1)) || r.AwaitsFounder(named("shard-0-a")) {
		t.Error("a group that is in use may be founded again")
	}
}

func TestADrainedShardStaysUntilEveryCoordinatorIsDoneWithIt(t *testing.T) {
	r := newRig(t)
	must(r.DrainShard(1, r.reports()))
	for progress, lags := range map[string]protocol.Progress{"has yet to take up the goal": {Goal: 0}, "3 more": {Goal: 1, Left: 3}} {
		r.change = func(report *health.Report) {
			if report.Node == named("coordinator-1-a") {
				report.Coordinator.Progress = lags
			}
		}
		r.expect(Draining, progress)
	}
	r.change, r.silent = func(*health.Report) {}, []protocol.Node{named("coordinator-1-a")}
	r.expect(Draining, "has no leader")
	r.silent = nil
	r.expect(Done, "")
	if next := must(r.NewNodes(protocol.Shard, 1))[0]; len(r.Topology.Shards) != 1 || len(r.Nodes) != 25 || next.Group != 2 {
		t.Errorf("the shards are %v, there are %d nodes, and the next is %s", r.Topology.Shards, len(r.Nodes), next)
	}
}

func TestAReportThatHasLostItsCountEndsNoJob(t *testing.T) {
	r := newRig(t)
	must(r.DrainShard(1, r.reports()))
	r.change = func(report *health.Report) {
		if report.Node == named("coordinator-1-a") {
			report.Coordinator.Progress = protocol.Progress{Goal: r.Topology.Goal.Number, Digest: r.Topology.Goal.Digest()}
		}
	}
	r.expect(Draining, "has yet to take up the goal")
	r.change = func(*health.Report) {}
	r.expect(Done, "")
}

func TestAGoalThatTheMapNeverGaveIsOutnumbered(t *testing.T) {
	for _, logged := range []protocol.Progress{{Goal: 1 | 1<<40}, {Goal: 1, Digest: 1}} {
		r := newRig(t)
		must(r.DrainShard(1, r.reports()))
		r.change = func(report *health.Report) {
			if report.Node == named("coordinator-1-a") {
				report.Coordinator.Progress = logged
			}
		}
		r.expect(Draining, "has yet to take up the goal")
		if number := r.Topology.Goal.Number; number != logged.Goal+1 {
			t.Errorf("a group has logged %+v, and the map's goal has the number %d", logged, number)
		}
		r.change = func(*health.Report) {}
		r.expect(Done, "")
	}
}

func TestChangesThatWouldTakeAwayRoomOrSpareSitesAreRefused(t *testing.T) {
	r := newRig(t)
	r.change = func(report *health.Report) {
		if report.Shard != nil {
			report.Shard.SetBytes = 430e6
		}
	}
	refused(t, "would hold 860 MB")(r.Next().DrainShard(1, r.reports()))
	refused(t, "has no shard-2")(r.Next().DrainShard(2, r.reports()))
	refused(t, "would have no validator")(r.Next().RemoveValidator(0, r.reports()))
	refused(t, "all at one site")(r.Next().Move(r.place(named("shard-0-a"), named("shard-1-b")), r.reports()))

	r.silent = []protocol.Node{named("shard-0-d")}
	refused(t, "could not lose two sites")(r.Next().DrainShard(1, r.reports()))
	refused(t, "cannot spare")(r.Next().Move(r.place(named("shard-0-b")), r.reports()))
	must(r.Next().Move(r.place(named("shard-0-d")), r.reports())) // replacing the lost one takes nothing away

	must(r.add(protocol.Coordinator))
	refused(t, "is in the way")(r.add(protocol.Shard))
}

func TestAReplicaIsSwappedOnlyWhenItsCopyIsMadeAndItsGroupIsWhole(t *testing.T) {
	r, node := newRig(t), named("shard-0-b")
	old := r.Nodes[node]
	must(r.Move(r.place(node), r.reports()))
	r.expect(Copying, "has yet to be started")
	r.expect(Copying, "5 MB to fetch", health.Report{Node: node, Copy: &health.Copy{BytesToFetch: 5e6}})
	must(r.Next().CallOff(r.Jobs[0].Number, r.facts(health.Report{Node: node, Copy: &health.Copy{}})))

	complete := health.Report{Node: node, Copy: &health.Copy{Complete: true}}
	r.silent = []protocol.Node{node.At(3)}
	if r.expect(Copying, "cannot spare", complete); r.Nodes[node] != old {
		t.Fatal("it was swapped")
	}
	r.silent = nil
	complete.Replica = &health.Replica{State: health.Joining}
	if r.expect(Swapping, "yet to be given its vote", complete); r.Nodes[node] != old {
		t.Fatal("the old host was retired before the new one voted")
	}
	// The simulator's seeds 1097559 and 1065229 at f4573d5: the new host has the vote, and has missed one poll.
	refused(t, "too far on")(r.Next().CallOff(r.Jobs[0].Number, r.facts()))
	r.now = r.now.Add(10 * time.Second)
	refused(t, "too far on")(r.Next().CallOff(r.Jobs[0].Number, r.facts(complete)))
	must(r.Next().CallOff(r.Jobs[0].Number, r.facts())) // the new host is lost
	r.silent = []protocol.Node{node, node.At(3), node.At(4)}
	refused(t, "too far on")(r.Next().CallOff(r.Jobs[0].Number, r.facts())) // it may be one of just three voters
	r.silent = nil
	complete.Replica.State = health.Following
	if r.expect(Done, "", complete); r.Nodes[node].Generation == old.Generation {
		t.Error("the old host's certificate is still good")
	}
}

func TestAValidatorRunsOnUntilProvidersHaveLearnedThatItIsLeaving(t *testing.T) {
	r := newRig(t)
	must(r.add(protocol.Validator))
	r.expect(Done, "")
	must(r.RemoveValidator(0, r.reports()))
	if r.expect(Leaving, "told"); slices.Contains(r.InService(), named("validator-0-a")) {
		t.Error("providers are still told of it")
	}
	r.now = r.now.Add(leavingTime)
	if r.expect(Done, ""); !slices.Equal(r.Topology.Validators, []uint16{1}) {
		t.Errorf("the validators are %v", r.Topology.Validators)
	}
}

func TestANewShardThatIsCalledOffGivesItsCoinsBackBeforeItGoes(t *testing.T) {
	r := newRig(t)
	job := must(r.add(protocol.Shard))
	r.change = func(report *health.Report) {
		if report.Coordinator != nil {
			report.Coordinator.Progress.Left = 1
		} else if report.Shard != nil {
			report.Shard.SetBytes = 1
		}
	}
	r.expect(Spreading, "")
	must(r.CallOff(job.Number, r.facts()))
	if r.expect(Draining, ""); len(r.Topology.Shards) != 3 || len(r.Topology.Goal.Shards) != 2 {
		t.Errorf("the topology is %+v", r.Topology)
	}
	refused(t, "nothing left")(r.CallOff(job.Number, r.facts()))
}

func FuzzDecode(f *testing.F) {
	r := newRig(nil)
	must(r.add(protocol.Shard))
	f.Add(r.Encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		if m, err := Decode(text); err == nil {
			m.Diagnose(nil)
			m.Arriving()
			m.Advance(Facts{})
		}
	})
}
