package clustermap

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestStampsAreNotRequiredWhileAllValidatorsDependOnOneSite(t *testing.T) {
	r := newRig(t)
	r.Topology.Level = release.Stamps
	r.reachCheckersAt(0, 1, 2, 3, 4)
	r.want("", operator, r.newCheckers())
	r.expect(Stamping, "being told")
	stamped := func(reached int) bool {
		reports := r.reports()
		for _, report := range reports {
			if report.Validator != nil {
				report.Validator.Checkers = groupOf(protocol.Checker, 0)[:reached]
			}
		}
		return r.Advance(Facts{Now: r.now.Add(stampNotice), Reports: r.Evidence(Command{Verb: Advance}, reports)}).Topology.Stamped
	}
	if two, three := stamped(2), stamped(3); two || !three {
		t.Errorf("stamps are required with two sites' checkers in reach: %v, and with three: %v", two, three)
	}
}

func TestOnlyAMinorityCanBeStragglers(t *testing.T) {
	for behind := range protocol.Site(protocol.Majority + 1) {
		adding, draining := newRig(t), newRig(t)
		must(adding.add(protocol.Shard))
		must(draining.DrainShard(1, draining.reports()))
		for _, r := range []*rig{adding, draining} {
			lagging := groupOf(protocol.Shard, 1)[protocol.Sites-behind:]
			r.change = func(report *health.Report) {
				if slices.Contains(lagging, report.Node) {
					report.MapVersion, report.Shard.Ranges = 1, 8
				}
			}
			r.Map = r.Advance(r.facts())
			if got := r.Stragglers(r.reports()); !slices.Equal(got, lagging[:behind%protocol.Majority]) {
				t.Errorf("%s: with %d sites behind, the stragglers are %v", r.Jobs[0].What, behind, got)
			}
		}
	}
}

func TestALeaderThatAJobNeedsIsHiddenIfItsFollowersHearItOrAreSilentToo(t *testing.T) {
	r, group := newRig(t), groupOf(protocol.Coordinator, 0)
	must(r.DrainShard(1, r.reports()))
	r.change = func(report *health.Report) { report.Links.Leader = protocol.SetOf(0) }
	for _, test := range []struct{ silent, hidden []protocol.Node }{{group[1:3], nil}, {group[:2], group[:1]}, {group, group}} {
		if r.silent = test.silent; !slices.Equal(r.Hidden(r.reports()), test.hidden) {
			t.Errorf("with %v silent, %v are hidden", test.silent, r.Hidden(r.reports()))
		}
	}
}
