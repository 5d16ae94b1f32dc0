package health

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

var layout = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2}

// A scene is the reports of a cluster, by node name.
type scene map[string]*Report

// healthyScene has every group led from site b.
func healthyScene() scene {
	s := scene{}
	for _, n := range layout.AllNodes() {
		r := &Report{Node: n, Ready: true, Replica: &Replica{State: "following", Term: 2, Committed: 9000, Witness: true}}
		if n.Site == 1 {
			r.Replica.State = "leading"
		}
		switch n.Role {
		case protocol.Validator:
			r.Replica, r.Validator = nil, &Validator{}
		case protocol.Coordinator:
			r.Coordinator = &Coordinator{InDoubt: 3}
		case protocol.Shard:
			r.Shard = &Shard{Coins: 10, Ranges: 8}
		}
		s[n.String()] = r
	}
	return s
}

// lose removes the nodes whose names contain any of the parts.
func (s scene) lose(parts ...string) {
	for name := range s {
		if slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) }) {
			delete(s, name)
		}
	}
}

func (s scene) damage(name string) { s[name].Ready, s[name].Replica.Damaged = false, true }

func (s scene) fill(name string) {
	s[name].Ready, s[name].Replica.Filling, s[name].Replica.BytesToFetch = false, true, 5e9
}

func (s scene) diagnose() Status {
	var reports []Report
	for _, name := range slices.Sorted(maps.Keys(s)) {
		reports = append(reports, *s[name])
	}
	return Cluster{Nodes: layout.AllNodes(), Ranges: 16}.Diagnose(reports)
}

func TestDiagnosis(t *testing.T) {
	const stopped = -1
	for _, test := range []struct {
		name   string
		change func(scene)
		level  Level
		spare  int
		worst  string
	}{
		{"all well", func(scene) {}, Healthy, 2, ""},
		{"one site lost", func(s scene) { s.lose("-e") }, Degraded, 1, "No answer from site e."},
		{"two sites lost", func(s scene) { s.lose("-a", "-e") }, Degraded, 0, "No answer from site a and site e."},
		{"three sites lost", func(s scene) { s.lose("-a", "-c", "-e") }, Critical, stopped, "No majority in coordinator-0, shard-0 and shard-1."},
		{"nobody answers", func(s scene) { s.lose("-") }, Critical, stopped, "No node answers this machine."},
		{"only we cannot reach three sites", func(s scene) { s.lose("-a", "-b", "-e"); s["validator-0-c"].Validator.Passed = true },
			Degraded, 0, "No answer from site a, site b and site e."},
		{"one validator says that three lost sites are there", func(s scene) {
			s.lose("-a", "-b", "-e")
			s["validator-0-c"].Validator.Passed, s["validator-0-d"].Validator.Blocked = true, []string{"x"}
		}, Critical, stopped, "No majority in coordinator-0, shard-0 and shard-1."},
		{"a validator that confirms nothing is not one to spare", func(s scene) {
			s["validator-0-a"].Ready, s["validator-0-b"].Ready = false, false
			s["validator-0-c"].Validator.Blocked = []string{"x"}
		}, Degraded, 0, "Payments are not being confirmed at validator-0-c."},
		{"a client could not start without two more sites", func(s scene) { s.lose("validator-0-b") }, Degraded, 1, "No answer from validator-0-b."},
		{"no client can start", func(s scene) { s.lose("validator-0-b", "-d", "-e") }, Degraded, 0, "Validators answer only at site a and site c, so no client can start."},
		{"losses in different groups don't add up", func(s scene) { s.lose("shard-0-a", "shard-1-c") }, Degraded, 1, "No answer from shard-0-a and shard-1-c."},
		{"leader lost", func(s scene) { s.lose("shard-1-b") }, Critical, stopped, "No leader in shard-1."},
		{"validators lost", func(s scene) { s.lose("validator") }, Critical, stopped, "No validator is ready."},
		{"a replica is rebuilding", func(s scene) { s["shard-0-d"].Ready, s["shard-0-d"].Replica.State = false, "joining" },
			Degraded, 1, "Not voting yet: shard-0-d (joining)."},
		{"a replica is damaged", func(s scene) { s.damage("shard-0-d") }, Degraded, 1, "Damage on the disk of shard-0-d."},
		{"a damaged replica makes up the majority", func(s scene) { s.lose("-a", "-e"); s.damage("shard-0-b") }, Degraded, 0, "No answer from site a and site e."},
		{"a replica is filling", func(s scene) { s.fill("coordinator-0-d") }, Degraded, 1, "Voting, but still fetching old outcomes: coordinator-0-d (5000 MB left)."},
		{"a filling replica makes up the majority", func(s scene) { s.lose("-a", "-e"); s.fill("coordinator-0-d") }, Degraded, 0, "No answer from site a and site e."},
		{"a replica is cut off", func(s scene) { s["shard-0-d"].Replica.Committed = 1 }, Degraded, 1, "Not voting yet: shard-0-d (lagging)."},
		{"an old leader wakes", func(s scene) { *s["shard-0-a"].Replica = Replica{State: "leading", Term: 1} }, Degraded, 1, "Not voting yet: shard-0-a (deposed)."},
		{"a mismatch outranks a lost site", func(s scene) { s.lose("-e"); s["validator-0-c"].Validator.AuditMismatches = 1 },
			Critical, 1, "An audit run by validator-0-c did not balance."},
		{"replicas differ", func(s scene) { s["shard-1-a"].Replica.Disputed = true }, Critical, 2, "The state of shard-1-a differs from that of another replica."},
		{"a replica has been repaired", func(s scene) { s["shard-1-a"].Replica.Diverged = true }, Healthy, 2, ""},
		{"long doubt", func(s scene) { s["coordinator-0-b"].Coordinator.OldestDoubtMS = 11000 },
			Critical, stopped, "Payments have been in doubt for over 10s at coordinator-0."},
		{"stalled shard", func(s scene) { s["coordinator-0-b"].Coordinator.StalledShards = []uint16{1} }, Critical, stopped, "Votes are not coming from shard-1."},
		{"no second witness", func(s scene) { s["coordinator-0-b"].UnwitnessedMS = 3000 }, Critical, stopped, "Fewer than two sound states agree in coordinator-0."},
		{"one sound state", func(s scene) {
			s.lose("-a", "-e")
			s["shard-0-c"].Replica.Witness, s["shard-0-d"].Replica.Witness = false, false
		}, Critical, stopped, "Fewer than two sound states agree in shard-0."},
		{"a replica is outvoted", func(s scene) {
			s["shard-0-d"].Ready, s["shard-0-d"].Replica.Witness, s["shard-0-d"].Replica.Outvoted = false, false, true
		}, Degraded, 1, "The state of shard-0-d is wrong, and has been outvoted."},
		{"a state is unconfirmed", func(s scene) { s["shard-0-d"].Ready, s["shard-0-d"].Replica.Witness = false, false },
			Degraded, 1, "No other site has yet confirmed the state of shard-0-d."},
		{"an entry is refused", func(s scene) { s["shard-0-a"].RefusedEntries = 1 }, Critical, 2, "An entry in the log of shard-0-a failed its check, and was refused."},
		{"ranges have no owner", func(s scene) { s["shard-1-b"].Shard.Ranges = 0 }, Critical, stopped, "The shards in the map own 8 of 16 ranges of coins."},
		{"ranges are too large", func(s scene) { s["shard-1-b"].Shard.Coins = 8e6 }, Degraded, 2, "The ranges of shard-1 are so large that each holds up payments as it grows."},
		{"one site refuses", func(s scene) { s["validator-0-a"].Validator.RefusingMS = 3000 }, Degraded, 2, "Payments are not being confirmed at validator-0-a."},
		{"two sites refuse", func(s scene) {
			s.lose("validator-0-c")
			s["validator-0-a"].Validator.RefusingMS, s["validator-0-b"].Validator.RefusingMS = 3000, 3000
		}, Critical, stopped, "Payments are not being confirmed at validator-0-a and validator-0-b."},
		{"test payments fail at two sites", func(s scene) {
			s["validator-0-a"].Validator.Blocked, s["validator-0-b"].Validator.Blocked = []string{"x"}, []string{"x"}
		}, Critical, stopped, "Payments are not being confirmed at validator-0-a and validator-0-b."},
		{"test payments fail at two sites that are cut off", func(s scene) {
			s["validator-0-d"].Validator.Blocked, s["validator-0-e"].Validator.Blocked = []string{"x"}, []string{"x"}
			for _, name := range []string{"shard-0-a", "shard-0-b", "shard-0-c"} {
				s[name].Links.Leader = protocol.SetOf(1)
			}
		}, Degraded, 1, "Payments are not being confirmed at validator-0-d and validator-0-e."},
		{"test payments fail at the only site that has a validator", func(s scene) {
			s.lose("validator-0-b", "validator-0-c", "validator-0-d", "validator-0-e")
			s["validator-0-a"].Validator.Blocked = []string{"x"}
		}, Critical, stopped, "Payments are not being confirmed at validator-0-a."},
		{"no leader lasts", func(s scene) { s["shard-1-b"].LeaderChanges = 4 }, Degraded, 2, "The leader of shard-1 keeps changing."},
		{"four sites reach only the fifth", func(s scene) {
			for _, site := range "acde" {
				s["shard-0-"+string(site)].Links.Down = 0b11101
			}
		}, Degraded, 0, "Replicas cannot talk between the sites a-c, a-d, a-e, c-d, c-e and d-e."},
		{"one link is down", func(s scene) { s["shard-0-a"].Links.Down = 0b00100 }, Degraded, 2, "Replicas cannot talk between the sites a-c."},
		{"a site has lost two links", func(s scene) { s["shard-0-a"].Links.Down = 0b01100 }, Degraded, 1, "Replicas cannot talk between the sites a-c and a-d."},
		{"only we cannot reach a leader", func(s scene) {
			s.lose("shard-1-b")
			for _, site := range "acde" {
				s["shard-1-"+string(site)].Links.Leader = 0b00010
			}
		}, Degraded, 1, "No answer from shard-1-b."},
		{"a certificate is old", func(s scene) { s["shard-0-c"].CertificateExpires = time.Time{}.Add(time.Hour) }, Degraded, 2, "The certificate of shard-0-c expires within 30 days."},
		{"full shard", func(s scene) { s["shard-0-b"].Shard.Full = true }, Degraded, 2, "Memory is nearly full on shard-0-b."},
		{"wrong clock", func(s scene) { s["shard-0-c"].Clock = time.Now() }, Degraded, 2, "The clock of shard-0-c is more than 10s from most others."},
	} {
		s := healthyScene()
		test.change(s)
		got, worst := s.diagnose(), ""
		if len(got.Problems) > 0 {
			worst = got.Problems[0].What
		}
		if got.Level != test.level || got.Settling != (test.spare != stopped) || got.SitesToSpare != max(test.spare, 0) || worst != test.worst {
			t.Errorf("%s: %s, settling %v, %d to spare, %v", test.name, got.Level, got.Settling, got.SitesToSpare, got.Problems)
		}
		if refused := strings.Contains(worst, "not being confirmed") || !got.Settling || got.Level == Critical; refused && strings.Contains(got.Summary, "are settling") {
			t.Errorf("%s: %s", test.name, got.Summary)
		}
	}
}

func TestTotalsCountEachGroupOnceEvenWithNoLeader(t *testing.T) {
	s := healthyScene()
	s.lose("-a", "-b", "-c")
	s["shard-0-e"].Replica.Applied, s["shard-0-e"].Shard.Coins = 1, 11
	s["validator-0-d"].Validator.LastAudit, s["validator-0-e"].Validator.LastAudit = &Audit{Number: 5}, &Audit{Number: 4}
	if got := s.diagnose(); got.Coins != 21 || got.InDoubt != 3 || got.LastAudit.Number != 5 {
		t.Errorf("%d coins, %d in doubt, audit %v", got.Coins, got.InDoubt, got.LastAudit)
	}
}

func TestQuantiles(t *testing.T) {
	var w Waits
	w.Add(100*time.Millisecond, 98) // a bound belongs to the bucket below it
	w.Add(time.Minute, 2)
	if median, slowest := w.QuantileMS(0.49), w.QuantileMS(0.99); median != 87.5 || slowest != 32000 {
		t.Errorf("got %v and %v", median, slowest)
	}
}

func TestARunOfRefusalsLastsUntilPaymentsAreConfirmedAgain(t *testing.T) {
	var r Refusals
	now := time.Minute
	clock := func() time.Duration { return now }
	for range 30 { // one shard of several does not vote
		now += 100 * time.Millisecond
		r.Note(protocol.ShardStalled, now, clock)
		r.Note(protocol.Confirmed, now, clock)
	}
	if during, after := r.Lasted(now), r.Lasted(now+time.Second); during <= promisedWait || after != 0 {
		t.Errorf("the run lasted %v, and a second after it %v", during, after)
	}
	now += time.Minute
	r.Note(protocol.Unavailable, now-3*time.Second, clock) // the only payment is given up
	if soon, later := r.Lasted(now+5*time.Second), r.Lasted(now+time.Minute); soon != 3*time.Second || later != 0 {
		t.Errorf("with nothing confirmed the run lasted %v, and a minute later %v", soon, later)
	}
}

func TestOnlyRecentChangesOfLeaderCount(t *testing.T) {
	var changes LeaderChanges
	for second := range 60 { // a new leader every other second
		changes.Note(time.Duration(second)*time.Second, uint64(1+second/2))
	}
	if during, after := changes.Recent(time.Minute), changes.Recent(time.Minute+maxDoubt); during != 5 || after != 0 || len(changes.at) > 6 {
		t.Errorf("%d changes count at the end, %d later, and %d are kept", during, after, len(changes.at))
	}
}
