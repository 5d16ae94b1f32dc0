package clustermap

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

const nextLevel = release.Newest + 1

var (
	oldProgram = health.Program{Release: "old"}
	newProgram = health.Program{Release: "new", Levels: release.Own()}
)

// upgradedRig is at the base level, and all its nodes work at the next too.
func upgradedRig(t *testing.T) *rig {
	r := newRig(t)
	r.upgrade("abcde")
	return r
}

func (r *rig) upgrade(sites string) {
	r.change = func(report *health.Report) {
		if report.Program = oldProgram; strings.Contains(sites, report.Node.Site.String()) {
			report.Program = newProgram
		}
	}
}

func sitesNamed(letters string) (sites protocol.SiteSet) {
	for _, letter := range letters {
		sites |= protocol.SetOf(protocol.Site(letter - 'a'))
	}
	return sites
}

func TestTheLevelRisesOnlyIfEveryNodeWorksAtItOrIsExcused(t *testing.T) {
	r := newRig(t)
	finalise := func(without string) Command { return Command{Verb: Finalise, Level: 1, Without: sitesNamed(without)} }
	r.want("without levels", operator, finalise(""))
	r.upgrade("abcd")
	r.want("-e runs old (level 0)", operator, finalise(""))
	r.want("-e runs old (level 0)", operator, finalise("d"))
	r.want("at most two", operator, finalise("cde"))
	r.want("cannot skip", operator, Command{Verb: Finalise, Level: 2, Without: sitesNamed("e")})
	r.want("may not give", NodeCaller(named("map-0-a"), 0), finalise("e"))
	r.silent = []protocol.Node{named("shard-1-b")}
	r.want("shard-1-b does not answer", operator, finalise("e"))

	upgraded := r.change
	r.change = func(report *health.Report) {
		upgraded(report)
		report.Ready = report.Node != named("shard-0-c")
	}
	r.want("shard-0 would be left with only 2", operator, finalise("be"))
	r.change = upgraded
	if err := r.Next().finalise(1, sitesNamed("be"), r.facts(health.Report{Node: named("shard-0-c"), Program: oldProgram})); err == nil {
		t.Error("the new host of a replica that moves may run the old release")
	}
	r.want("", operator, finalise("be"))
	r.want("already at level 1", operator, finalise("be"))
}

func TestNoVersionOrEpochLowersTheLevel(t *testing.T) {
	r := upgradedRig(t)
	r.want("", operator, Command{Verb: Finalise, Level: 1})
	lower := r.Next()
	lower.Topology.Level, lower.Version, lower.Ancestors = release.Base, r.Version+1000, nil
	if lower.Extends(r.Map) || (Succession{Old: r.Map, New: lower}).Check() == nil {
		t.Error("a node would take it")
	}
}

func TestAReplicaStopsAtALevelThatItDoesNotKnow(t *testing.T) {
	r := newRig(t)
	r.Topology.Level = release.Newest
	r.change = func(report *health.Report) {
		report.Program = health.Program{Release: "next", Levels: release.Levels{Newest: nextLevel}}
	}
	entry := Command{Token: "t", Verb: Finalise, Level: nextLevel, Caller: operator, Facts: r.facts()}
	withAField := bytes.Replace(r.Encode(), []byte(`"ranges"`), []byte(`"motto":"x","ranges"`), 1)
	withARole := bytes.ReplaceAll(must(r.Apply(entry)).Encode(), []byte("shard-1"), []byte("checker-1"))
	for _, checkpoint := range [][]byte{must(r.Apply(entry)).Encode(), withAField, withARole} {
		if _, err := Decode(checkpoint); !errors.Is(err, wire.ErrVersion) {
			t.Errorf("got %v from %s", err, checkpoint)
		}
	}
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, wire.ErrVersion) {
			t.Errorf("the machine stopped with %v", err)
		}
	}()
	must(Open(r.Checkpoint())).Apply(entry.Encode())
}

// A later release refuses such a command below its level, so this one must not carry out the part that it knows.
func TestTrapA7ACommandWithAnUnknownVerbOrFieldChangesNothing(t *testing.T) {
	r := newRig(t)
	r.Accept("bank", "a")
	limit := Command{Token: "t", Verb: Limit, Provider: "bank", Amount: 5, Caller: operator, Facts: r.facts()}.Encode()
	for old, later := range map[string]string{`"limit"`: `"motto"`, `"amount"`: `"motto":"x","amount"`, `"name":"one"`: `"name":"one","motto":"x"`} {
		if m := applied(t, r.Map, bytes.Replace(limit, []byte(old), []byte(later), 1)); m.Version != r.Version {
			t.Errorf("it was carried out with %s", later)
		}
	}
	if m := applied(t, r.Map, bytes.ReplaceAll(limit, []byte(`"ready"`), []byte(`"motto":"x","ready"`))); m.Version == r.Version {
		t.Error("it was refused for a later release's report")
	}
}

type laterValue int

func (v laterValue) Level() release.Level { return release.Level(v) }

func TestTrapA7LaterContentIsFoundWhereverItIs(t *testing.T) {
	type part struct {
		Old   int
		Later int `level:"2"`
	}
	type whole struct {
		List []*part
		Map  map[laterValue]part
	}
	for i, c := range []struct {
		whole
		want release.Level
	}{
		{whole{List: []*part{nil, {Old: 1}}, Map: map[laterValue]part{0: {Old: 1}}}, 0},
		{whole{List: []*part{{}, {Later: 1}}}, 2},
		{whole{Map: map[laterValue]part{1: {Later: 1}}}, 2},
		{whole{Map: map[laterValue]part{3: {}}}, 3},
	} {
		if got, err := levelOf(reflect.ValueOf(c.whole)), newRig(t).allows(c.whole); got != c.want || (err == nil) != (c.want == 0) {
			t.Errorf("case %d has level %d, want %d; at the base level: %v", i, got, c.want, err)
		}
	}
}

func TestTrapA7ALaterVerbIsRefusedBelowItsLevel(t *testing.T) {
	laterVerbs[Limit] = 1
	defer delete(laterVerbs, Limit)
	r, limit := upgradedRig(t), Command{Verb: Limit, Provider: "bank", Amount: 5}
	r.Accept("bank", "a")
	r.want("needs level 1", operator, limit)
	r.want("", operator, Command{Verb: Finalise, Level: 1})
	r.want("", operator, limit)
}

func TestASiteMayRestartOnlyWhileTheOthersCanBeCountedOn(t *testing.T) {
	for _, c := range []struct {
		upgraded, silent, unproven, without string
		target                              health.Program
		next                                UpgradeStep
		site                                string
	}{
		{target: newProgram, next: RestartSite, site: "b"}, // site a leads
		{upgraded: "bcde", target: newProgram, next: RestartSite, site: "a"},
		{upgraded: "b", silent: "b", target: newProgram, next: AwaitSites, site: "b"},
		{upgraded: "b", unproven: "b", target: newProgram, next: AwaitSites, site: "b"},
		{upgraded: "b", silent: "b", target: oldProgram, next: RestartSite, site: "b"}, // a site that the new release has broken
		{silent: "b", without: "b", target: newProgram, next: RestartSite, site: "c"},
		{silent: "bc", without: "b", target: newProgram, next: RestartSite, site: "c"},
		{silent: "bc", without: "bc", target: newProgram, next: AwaitSites},
		{upgraded: "abcd", without: "e", target: newProgram, next: RaiseLevel},
		{upgraded: "abcde", silent: "a", target: newProgram, next: AwaitSites, site: "a"},
		{target: oldProgram, next: UpgradeDone},
	} {
		r := newRig(t)
		r.upgrade(c.upgraded)
		for _, site := range c.silent {
			r.silent = append(r.silent, named("shard-1-"+string(site)))
		}
		reports := r.reports()
		for _, report := range reports {
			if report.Replica != nil {
				report.Replica.Unproven = sitesNamed(c.unproven).Has(report.Node.Site)
			}
		}
		if u := r.PlanUpgrade(c.target, sitesNamed(c.without), reports); u.Next != c.next || u.Site != c.site {
			t.Errorf("%+v: got %s %s", c, u.Next, u.Site)
		}
	}
	r := upgradedRig(t)
	r.silent = slices.DeleteFunc(r.AllNodes(), func(n protocol.Node) bool { return n.Site != 4 && n != named("shard-0-a") })
	if u := r.PlanUpgrade(newProgram, 0, r.reports()); u.Site != "e" {
		t.Errorf("site e is lost, and the wait is for site %s", u.Site)
	}
	if r := newRig(t); r.PlanUpgrade(newProgram, 0, r.reports()).Next != RestartAll {
		t.Error("a release without levels may be upgraded one site at a time")
	}
}
