package clustermap

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

var operator, thief = Caller{protocol.Operator, "one", "1"}, Caller{protocol.Operator, "stolen", "2"}

// give has the map carry out a command, with a fresh token and the rig's reports.
func (r *rig) give(caller Caller, c Command) error {
	c.Token, c.Caller, c.Facts = fmt.Sprint(r.Version), caller, Facts{Now: r.now, Reports: r.reports()}
	next, err := r.Apply(must(DecodeCommand(c.Encode())))
	if err == nil {
		r.Map = next
	}
	return err
}

// want gives a command, and expects it to be refused for a reason, or else carried out.
func (r *rig) want(reason string, caller Caller, c Command) {
	r.Helper()
	if err := r.give(caller, c); (err == nil) != (reason == "") || !strings.Contains(fmt.Sprint(err), reason) {
		r.Errorf("%s %s%s: got %v, want %q", c.Verb, c.Provider, c.Serial, err, reason)
	}
}

func revoking(name string) Command { return Command{Verb: Revoke, Serial: named(name).Serial(0)} }

// applied returns the map after a machine has taken some entries, and has been saved and opened again.
func applied(t *testing.T, start *Map, entries ...[]byte) *Map {
	machine := must(Open(start.Checkpoint()))
	for _, entry := range entries {
		machine.Apply(entry)
	}
	saved := must(Open(must(machine.Save().Write(nil))))
	if saved.Digest() != machine.Digest() || !bytes.Equal(saved.Map().Encode(), machine.Map().Encode()) {
		t.Error("the checkpoint differs from the machine")
	}
	return saved.Map()
}

func TestOfTwoCommandsForOneVersionNeitherUndoesTheOther(t *testing.T) {
	start := newRig(t).Map
	start.Accept("bank", "a")
	revoke := Command{Token: "r", Verb: Revoke, Provider: "bank", Caller: operator}
	limit := Command{Token: "l", Verb: Limit, Provider: "bank", Amount: 5, Caller: operator}
	m := applied(t, start, revoke.Encode(), limit.Encode(), []byte("{"), start.Encode(), start.Next().Encode(), limit.Encode())
	if m.Version != start.Version+2 || m.Admits(protocol.Provider, "bank", "a") || m.Providers["bank"].PaymentsPerSecond != 5 {
		t.Errorf("the map is %s", m.Encode())
	}
}

func TestAJobGoesOnOnlyByFactsThatWereGatheredForThatVersion(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Remove, Role: protocol.Shard, Group: 1})
	step, leader := Command{Verb: Advance, After: r.Version - 1}, NodeCaller(named("map-0-a"), 0)
	r.want("another version", leader, step)
	step.After++
	r.want("may not give", operator, step)
	r.want("may not give", NodeCaller(named("shard-0-a"), 0), step)
	r.want("may not give", leader, Command{Verb: Revoke, Serial: "3"})
	r.want("", leader, step)
}

// The thief's commands are in the log behind its revocation, since the port let it in by an older copy.
func TestTrap34ARevokedOperatorChangesNothing(t *testing.T) {
	start := newRig(t).Map
	m := applied(t, start,
		Command{Token: "a", Verb: Revoke, Serial: thief.Serial, Caller: operator}.Encode(),
		Command{Token: "b", Verb: Revoke, Serial: operator.Serial, Caller: thief}.Encode(),
		Command{Token: "c", Verb: Accept, Provider: "bank", Serial: "a", Caller: thief}.Encode())
	if m.Version != start.Version+1 || !slices.Equal(m.Revoked, []string{thief.Serial}) {
		t.Errorf("the map is %s", m.Encode())
	}
}

func TestARevocationIsNeverTakenBack(t *testing.T) {
	r, accept := newRig(t), Command{Verb: Accept, Provider: "bank", Serial: "a"}
	r.want("", operator, accept)
	r.want("", operator, Command{Verb: Revoke, Provider: "bank"})
	r.want("has not been revoked", operator, accept)
	r.want("the credential in use", operator, Command{Verb: Revoke, Serial: operator.Serial})
}

func TestANodeThatItsGroupCannotSpareIsNotRevoked(t *testing.T) {
	for _, group := range []string{"shard-1-", "coordinator-0-", "map-0-", "validator-0-"} {
		r := newRig(t)
		r.silent = []protocol.Node{named(group + "e")}
		r.want("", thief, revoking(group+"b"))
		r.want("cannot spare", thief, revoking(group+"c")) // though b's report still says that it is sound
		r.want("", thief, revoking(group+"e"))
		r.want("no generation", thief, Command{Verb: Revoke, Serial: named(group + "b").Serial(r.Version + 5)})
		if r.Knows(named(group+"b"), 0) || !r.Knows(named(group+"c"), 0) {
			t.Errorf("revoked are %v", r.Revoked)
		}
	}
}

func TestTwoThievesInAGroupDoNotShieldEachOther(t *testing.T) {
	r := newRig(t)
	r.change = func(report *health.Report) {
		if report.Node == named("shard-1-d") || report.Node == named("shard-1-e") {
			report.Replica = &health.Replica{State: health.Leading, Term: 1 << 60, Committed: 1 << 60}
			report.Links.Down = protocol.SetOf(0, 1, 2)
		}
	}
	r.want("", operator, revoking("shard-1-d"))
	r.want("", operator, revoking("shard-1-e"))
}

func TestReplicasThatAreCutOffCannotStandInForOneThatIsRevoked(t *testing.T) {
	r := newRig(t)
	r.change = func(report *health.Report) {
		if report.Node == named("shard-1-d") || report.Node == named("shard-1-e") {
			report.Links.Down = protocol.SetOf(0, 1, 2)
		}
	}
	r.want("cannot spare", operator, revoking("shard-1-b"))
}

func TestANewProviderHasALimitUntilTheOperatorLiftsIt(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "a"})
	first := r.Providers["bank"].PaymentsPerSecond
	r.want("", operator, Command{Verb: Limit, Provider: "bank"})
	r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "b"})
	if later := r.Providers["bank"].PaymentsPerSecond; first != NewProvidersLimit || later != 0 {
		t.Errorf("the limit was %d at first, and %d with a second credential", first, later)
	}
}

func TestAThiefUsesUpNothingThatItsRevocationDoesNotGiveBack(t *testing.T) {
	r := newRig(t)
	r.Ranges = MaxGroups
	for _, role := range []protocol.Role{protocol.Shard, protocol.Validator} {
		first := must(r.NewNodes(role, 1))
		for range maxJobsUnderWay {
			r.want("", thief, Command{Verb: Add, Endpoints: r.place(must(r.NewNodes(role, 2))...)})
		}
		r.want("is in the way", thief, Command{Verb: Add, Endpoints: r.place(must(r.NewNodes(role, 1))...)})
		for _, job := range r.UnderWay() {
			r.want("", operator, Command{Verb: CallOff, Job: job.Number})
		}
		if next := must(r.NewNodes(role, 1)); next[0] != first[0] {
			t.Errorf("the next node was %s, and is now %s", first[0], next[0])
		}
	}
	r.Entries = map[string]int{thief.Serial: maxEntries - 1}
	r.want("", thief, Command{Verb: Revoke, Serial: "a"})
	r.want("its limit", thief, Command{Verb: Revoke, Serial: "b"})
	r.want("", operator, Command{Verb: Revoke, Serial: thief.Serial})
}

func TestMalformedCommandsAreRefused(t *testing.T) {
	r := newRig(t)
	r.Ranges = 3
	next := must(r.NewNodes(protocol.Shard, 2))
	for reason, c := range map[string]Command{
		"is not a command":    {Verb: "put"},
		"name new":            {Verb: Add},
		"the next node":       {Verb: Add, Endpoints: r.place(groupOf(protocol.Shard, 0)...)},
		"the next node to":    {Verb: Add, Endpoints: r.place(next[:6]...)},
		"no use for more":     {Verb: Add, Endpoints: r.place(next...)},
		"only shards and":     {Verb: Remove, Role: protocol.Coordinator},
		"is also used by":     {Verb: Move, Endpoints: map[protocol.Node]Endpoint{named("shard-0-a"): r.Nodes[named("shard-1-a")]}},
		"write a host name":   {Verb: Move, Endpoints: map[protocol.Node]Endpoint{named("shard-0-a"): {Host: strings.Repeat("a", 300)}}},
		"name nodes of":       {Verb: Move, Endpoints: r.place(named("shard-7-a"))},
		"is not a serial":     {Verb: Revoke, Serial: strings.Repeat("a", 41)},
		"not the name of":     {Verb: Accept, Provider: strings.Repeat("a", 64), Serial: "a"},
		"the map has no job":  {Verb: CallOff, Job: 7},
		"has no provider \"x": {Verb: Limit, Provider: "x"},
	} {
		r.want(reason, operator, c)
	}
}

func TestAVersionExtendsOnlyItsOwnAncestors(t *testing.T) {
	r := newRig(t)
	root := r.Map
	r.want("", operator, Command{Verb: Revoke, Serial: "a"})
	held := r.Map
	for _, length := range []int{1, 2, 2 * maxAncestors} {
		r.Map = root
		r.want("", operator, Command{Verb: Revoke, Serial: "b"})
		fork, line := r.Map, held
		for range length - 1 {
			fork, line = fork.Next(), line.Next()
		}
		if fork.Extends(held) || !fork.Extends(root) || !line.Extends(held) || root.Extends(line) {
			t.Errorf("after %d versions, the lines are confused", length)
		}
	}
	// Close by, it is enough that the hash differs.
	other := root.Next()
	other.NextShard++
	if other.Next().Extends(root.Next()) {
		t.Error("a version extends a rival of its predecessor")
	}
	refounded := must(root.Refound(r.place(groupOf(protocol.Map, 0)...), r.now))
	if !refounded.Extends(held) || held.Next().Extends(refounded) || !refounded.IsFirst() {
		t.Error("a later epoch does not replace an earlier one")
	}
}

func FuzzApply(f *testing.F) {
	r := newRig(nil)
	r.Ranges = 16
	must(r.add(protocol.Validator))
	facts := Facts{Reports: r.reports(), Copies: []health.Report{{Node: named("shard-0-a"), Copy: &health.Copy{Complete: true}}}}
	for _, c := range []Command{
		{Verb: Add, Endpoints: r.place(must(r.NewNodes(protocol.Shard, 1))...)}, {Verb: Remove, Role: protocol.Shard}, revoking("map-0-a"),
		{Verb: Move, Endpoints: r.place(named("shard-0-a"))}, {Verb: CallOff, Job: r.Version}, {Verb: Accept, Provider: "bank", Serial: "a"},
	} {
		c.Token, c.Caller, c.Facts = "token", operator, facts
		f.Add(c.Encode())
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		c, _ := DecodeCommand(entry)
		if next, err := r.Apply(c); err == nil {
			if !must(Decode(next.Encode())).Extends(r.Map) {
				t.Errorf("%s does not extend its predecessor", next.Encode())
			}
			next.Advance(c.Facts)
		}
	})
}

func TestTheStatusSaysWhichNodesDoNotAgreeOnTheMap(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Revoke, Serial: "a"})
	for want, change := range map[string]func(*health.Report){
		"":                                  func(report *health.Report) { report.MapVersion-- },
		"The map is out of date on":         func(report *health.Report) { report.MapVersion, report.Clock = r.Version-1, r.now.Add(maxMapLag+1) },
		"The map is out of date on shard-":  func(report *health.Report) { report.MapVersion = 0 },
		"The map cannot be saved on shard-": func(report *health.Report) { report.CannotSaveMap = true },
		"A map that the others never had":   func(report *health.Report) { report.MapHash = []byte("other") },
	} {
		r.change = func(report *health.Report) {
			if report.Clock = r.now; report.Node == named("shard-0-b") {
				change(report)
			}
		}
		problems := r.Diagnose(r.reports()).Problems
		if (len(problems) == 0) != (want == "") || !strings.Contains(fmt.Sprint(problems), want) {
			t.Errorf("got %v, want %q", problems, want)
		}
	}
}

// A thief sends six commands at once, so all are judged by reports from before the first.
func TestCommandsThatShareTheirReportsLeaveAValidator(t *testing.T) {
	r := newRig(t)
	must(r.add(protocol.Validator))
	r.expect(Done, "")
	for _, node := range groupOf(protocol.Validator, 0) {
		r.give(thief, Command{Verb: Revoke, Serial: node.Serial(0)})
	}
	r.give(thief, Command{Verb: Remove, Role: protocol.Validator, Group: 1})
	if !slices.ContainsFunc(r.InService(), func(n protocol.Node) bool { return n.Role == protocol.Validator && r.Knows(n, r.Nodes[n].Generation) }) {
		t.Error("every validator is revoked or leaving")
	}
}

// Bug 297. After an upgrade the map lacks every operator's credential, and there may be only one.
func TestAnOperatorCanListItsOwnCredentialButNotRevokeIt(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: List, Role: operator.Role, Name: operator.Name, Serial: operator.Serial})
	if holder, _ := r.Holder(operator.Serial); holder != operator {
		t.Errorf("the map lists %v", holder)
	}
	r.want("the credential in use", operator, Command{Verb: Revoke, Serial: operator.Serial})
}
