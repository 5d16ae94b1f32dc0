package clustermap

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func (r *rig) newCheckers() Command {
	c := Command{Verb: Add, Endpoints: r.place(must(r.NewNodes(protocol.Checker, 1))...)}
	for node, at := range c.Endpoints {
		at.Host = "inner-" + node.Site.String()
		c.Endpoints[node] = at
	}
	return c
}

// reachCheckersAt has the validators of some sites say that they do.
func (r *rig) reachCheckersAt(sites ...protocol.Site) {
	r.change = func(report *health.Report) {
		if node := report.Node; node.Role == protocol.Checker {
			report.Replica = nil
		} else if node.Role == protocol.Validator && protocol.SetOf(sites...).Has(node.Site) {
			report.Validator = &health.Validator{Checker: "checker-0-a"}
		}
	}
}

func (r *rig) addCheckers() {
	r.reachCheckersAt(0, 1, 2)
	r.want("", operator, r.newCheckers())
	r.expect(Stamping, "being told")
	r.now = r.now.Add(stampNotice)
	r.expect(Done, "")
}

func (r *rig) warnsOfStamps() bool {
	return strings.Contains(fmt.Sprint(r.Diagnose(r.reports()).Problems), "add-checker")
}

func TestTrapD9NoOneSiteKeepsStampsOff(t *testing.T) {
	r := newRig(t)
	r.want("needs level 1", operator, r.newCheckers())
	r.Topology.Level = release.Stamps
	r.reachCheckersAt(0, 1)
	r.want("", operator, r.newCheckers())
	r.expect(Stamping, "being told")
	r.now = r.now.Add(stampNotice)
	if r.expect(Stamping, "only 2 sites"); r.Topology.Stamped || !r.warnsOfStamps() {
		t.Error("stamps are required though few could get one, or the status does not warn")
	}
	r.reachCheckersAt(0, 1, 2)
	if r.expect(Done, ""); !r.Topology.Stamped || r.warnsOfStamps() {
		t.Error("stamps are not required, or the status still warns")
	}
}

func TestTrapD6NothingTurnsStampsOffOrRemovesTheLastCheckers(t *testing.T) {
	r := newRig(t)
	r.Topology.Level = release.Stamps
	r.addCheckers()
	remove := Command{Verb: Remove, Role: protocol.Checker}
	r.want("no checker that is ready", operator, remove)
	r.want("nothing left", operator, Command{Verb: CallOff, Job: r.Jobs[0].Number})

	r.want("", operator, r.newCheckers())
	r.expect(Stamping, "being told")
	r.want("no checker that is ready", operator, remove) // since the new ones could still be called off
	r.now = r.now.Add(stampNotice)
	r.expect(Done, "")
	r.want("", operator, remove)
	r.want("no checker that is ready", operator, Command{Verb: Remove, Role: protocol.Checker, Group: 1})

	without := r.Next()
	without.Topology.Stamped, without.Ancestors, without.Version = false, nil, r.Version+100
	if without.Extends(r.Map) || (Succession{Old: r.Map, New: without}).Check() == nil {
		t.Error("a later version, or a new founding, may do without stamps")
	}
}

func TestTrapD17NoChangePutsACheckerAndAValidatorOnOneHost(t *testing.T) {
	r := newRig(t)
	r.Topology.Level = release.Stamps
	elsewhere := r.Nodes[named("shard-0-a")] // since a site's only host is exempt
	elsewhere.Host = "inner-a"
	r.Nodes[named("shard-0-a")] = elsewhere
	r.want("both a validator and a checker", operator, Command{Verb: Add, Endpoints: r.place(must(r.NewNodes(protocol.Checker, 1))...)})
	r.addCheckers()
	r.want("both a validator and a checker", operator, Command{Verb: Move, Endpoints: r.place(named("checker-0-a"))})
	r.want("both a validator and a checker", operator, Command{Verb: Move, Endpoints: map[protocol.Node]Endpoint{named("validator-0-a"): {Host: "INNER-a", PeerPort: 1, AdminPort: 2, APIPort: 3}}})
}

// Diagnose judges a rig that has no checkers without the warning about that, which would hide what a test looks for.
func (r *rig) Diagnose(reports []health.Report, arrivals ...health.Report) health.Status {
	if len(r.Topology.Checkers) > 0 {
		return r.Map.Diagnose(reports, arrivals...)
	}
	return r.diagnose(false, reports, arrivals)
}

func TestTheStatusWarnsUntilStampsAreRequired(t *testing.T) {
	r := newRig(t)
	r.Topology.Level = release.Stamps
	for _, want := range []bool{true, false} {
		problems := fmt.Sprint(r.Map.Diagnose(r.reports()).Problems)
		if strings.Contains(problems, "add-checker") != want {
			t.Errorf("with %d checkers, the problems are %s", len(r.Topology.Checkers), problems)
		}
		if want {
			r.addCheckers()
		}
	}
}
