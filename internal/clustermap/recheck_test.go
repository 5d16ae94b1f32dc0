package clustermap

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// recheck does what a signer does, with the true reports of the hosts that the rig's own version has.
func (r *rig) recheck(next *Map) error {
	reduction := next.Reduces(r.Map)
	ask := reduction.Witnesses()
	return reduction.Check(slices.DeleteFunc(r.reports(), func(report health.Report) bool { return ask[report.Node] != r.Nodes[report.Node] }))
}

func TestASignerDoesNotTakeTheLeadersWordThatAShardIsEmpty(t *testing.T) {
	r := newRig(t)
	must(r.DrainShard(1, r.reports()))
	removed := r.Advance(Facts{Now: r.now, Reports: r.reports()})
	if err := r.recheck(removed); err != nil || len(removed.Topology.Shards) != 1 {
		t.Fatalf("an empty shard is not removed: %v", err)
	}
	r.silent = []protocol.Node{named("shard-1-a"), named("shard-1-b")}
	if err := r.recheck(removed); err != nil {
		t.Errorf("with two sites lost: %v", err)
	}
	r.silent, r.change = nil, func(report *health.Report) {
		if report.Shard != nil {
			report.Shard.Coins = 1
		}
	}
	if err := r.recheck(removed.Next()); err == nil {
		t.Error("a shard that holds a coin is removed")
	}
	r.change = func(report *health.Report) {
		if report.Coordinator != nil {
			report.Coordinator.Progress.Left = 1
		}
	}
	if err := r.recheck(removed); err == nil {
		t.Error("a shard that a coordinator still needs is removed")
	}
}

func TestASignerLeavesEveryGroupAMajority(t *testing.T) {
	for how, takeAway := range map[string]func(*Map, protocol.Node){
		"revoked": func(m *Map, node protocol.Node) { m.addRevoked(node.Serial(0)) },
		"moved to nowhere": func(m *Map, node protocol.Node) {
			m.Nodes[node] = Endpoint{Host: "nowhere", Generation: m.Version}
		},
	} {
		r := newRig(t)
		next := r.Next()
		for i, node := range groupOf(protocol.Coordinator, 1)[:3] {
			takeAway(next, node)
			if err := r.recheck(next); (err != nil) != (i == 2) {
				t.Errorf("with %d replicas %s: %v", i+1, how, err)
			}
		}
	}
}

func TestNoHostIsGivenToASecondSite(t *testing.T) {
	r := newRig(t)
	moveTo := func(host string) error {
		to := map[protocol.Node]Endpoint{named("shard-0-a"): {Host: host, PeerPort: 9001, AdminPort: 9002}}
		return Command{Verb: Move, Endpoints: to, Facts: Facts{Reports: r.reports()}}.carryOut(r.Next())
	}
	if err := moveTo("host"); err != nil {
		t.Errorf("in a trial cluster on one host: %v", err)
	}
	for node, endpoint := range r.Nodes {
		endpoint.Host = "host-" + node.Site.String()
		r.Nodes[node] = endpoint
	}
	if own, other := moveTo("host-a"), moveTo("host-b"); own != nil || other == nil || !strings.Contains(other.Error(), "serves site b") {
		t.Errorf("a host of its own site got %v, and one of another %v", own, other)
	}
	for node, host := range map[string]string{"validator-0-c": "host-d", "validator-0-e": "2001:db8::1"} { // one host is shared already
		r.Nodes[named(node)] = Endpoint{Host: host, PeerPort: 1, AdminPort: 2, APIPort: 3}
	}
	for _, host := range []string{"HOST-B", "host-d", "2001:DB8:0::1"} {
		if moveTo(host) == nil {
			t.Errorf("a replica of site a may move to %s", host)
		}
	}
}

func TestAShardIsNotSwappedOntoAHostWithoutRoom(t *testing.T) {
	r, node := newRig(t), named("shard-0-c")
	must(r.Move(r.place(node), r.reports()))
	host := health.Report{Node: node, Copy: &health.Copy{Complete: true}, Shard: &health.Shard{LimitBytes: 450e6}}
	r.expect(Copying, "has room for only 450 MB", host)
	host.Shard.LimitBytes = 500e6
	r.expect(Swapping, "yet to be given its vote", host)
}

// Two sites are down, so the replica whose wrong state refused the move cannot be repaired.
func TestAnOutvotedReplicaDoesNotHoldUpADrainOrVouchForIt(t *testing.T) {
	r := newRig(t)
	must(r.DrainShard(1, r.reports()))
	r.silent = []protocol.Node{named("shard-1-d"), named("shard-1-e")}
	outvote := func(ranges int, names ...string) {
		r.change = func(report *health.Report) {
			if slices.Contains(names, report.Node.String()) {
				report.Replica.Outvoted, report.Shard.Ranges = true, ranges
			}
		}
	}
	outvote(0, "shard-1-b", "shard-1-c")
	r.expect(Draining, "no leader and majority")
	outvote(1, "shard-1-c")
	if err := r.recheck(r.Advance(Facts{Now: r.now, Reports: r.reports()})); err != nil {
		t.Error(err)
	}
	r.expect(Done, "")
}

func TestASignerThatLagsByAGoalLeavesItsOwnCopyAsItIs(t *testing.T) {
	r := newRig(t)
	must(r.DrainShard(1, r.reports()))
	next := r.Advance(Facts{Reports: r.reports()})
	r.change = func(report *health.Report) {
		if report.Coordinator != nil {
			report.Coordinator.Progress.Goal++
		}
	}
	before := string(r.Encode())
	if err := r.recheck(next); err == nil || string(r.Encode()) != before {
		t.Errorf("its objection is %v, and its goal is now %+v", err, r.Topology.Goal)
	}
}

func TestAFoundingTakesNoUnsignedVersionThatTheGroupsContradict(t *testing.T) {
	r := newRig(t)
	check := func(next *Map) error {
		reduction := next.Reduces(r.Map)
		ask := reduction.LateWitnesses()
		return reduction.CheckLate(slices.DeleteFunc(r.reports(), func(report health.Report) bool { return ask[report.Node] != r.Nodes[report.Node] }))
	}
	revoked := r.Next()
	for _, node := range groupOf(protocol.Shard, 0)[:3] {
		revoked.addRevoked(node.Serial(0))
	}
	if check(revoked) == nil {
		t.Error("a shard's majority is revoked")
	}
	must(r.DrainShard(1, r.reports()))
	removed := r.Advance(r.facts())
	r.change = func(report *health.Report) {
		if report.Shard != nil {
			report.Shard.Held = 1
		}
	}
	if check(removed) == nil {
		t.Error("a shard is removed that says it is not empty")
	}
	r.silent = groupOf(protocol.Shard, 1)
	if err := check(removed); err != nil {
		t.Errorf("once it is gone: %v", err)
	}
	if removed.Ranges++; check(removed) == nil {
		t.Error("a silent shard is removed, though a range has no other owner")
	}
}
