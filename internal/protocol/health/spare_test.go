package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestASiteIsSpareOnlyIfPaymentsWouldGetStampsWithoutIt(t *testing.T) {
	checkers := protocol.Layout{Checkers: 1}.Nodes(protocol.Checker)
	reach := func(s scene, v Validator) {
		for _, n := range layout.Nodes(protocol.Validator) {
			s[n.String()].Validator = &v
		}
	}
	for name, test := range map[string]struct {
		change  func(scene)
		keyless string
		spare   int
	}{
		"all well":                     {spare: 2},
		"one site's can be reached":    {change: func(s scene) { reach(s, Validator{Checkers: checkers[:1]}) }},
		"two sites' can be reached":    {change: func(s scene) { reach(s, Validator{Checkers: checkers[:2]}) }, spare: 1},
		"older validators all use one": {change: func(s scene) { reach(s, Validator{Checker: "checker-0-a"}) }},
		"a coordinator has two keys":   {change: func(s scene) { s["coordinator-0-e"].Coordinator.LacksKeys = checkers[2:] }, spare: 1},
		"a coordinator's keys may be old": {change: func(s scene) {
			s["coordinator-0-e"].Program = OwnProgram()
			s.wallOff("coordinator-0-e", protocol.Checker)
		}},
		"two checkers have the key":     {keyless: "checker-0-c checker-0-d checker-0-e", spare: 1},
		"three validators have the key": {keyless: "validator-0-d validator-0-e", spare: 1},
		"a clock is slow":               {change: func(s scene) { s["coordinator-0-e"].Clock = time.Time{}.Add(-time.Hour) }, spare: 1},
		"one validator has the key":     {keyless: "validator-0-b validator-0-c validator-0-d validator-0-e"},
	} {
		s := healthyScene()
		for _, n := range checkers {
			s[n.String()] = &Report{Node: n, Ready: true, Checker: &Checker{}}
		}
		if reach(s, Validator{Checkers: checkers}); test.change != nil {
			test.change(s)
		}
		var reports []Report
		for _, r := range s {
			reports = append(reports, *r)
		}
		got := Cluster{Nodes: append(layout.AllNodes(), checkers...), Ranges: 16, LacksCoinKey: strings.Fields(test.keyless)}.Diagnose(reports)
		if !got.Settling || got.SitesToSpare != test.spare || got.MayReboot(protocol.SetOf(0)) != (test.spare > 0) || got.MayReboot(protocol.SetOf(0, 1)) != (test.spare > 1) {
			t.Errorf("%s: %s %v", name, got.Summary, got.Reboots.Advice)
		}
	}
}

func TestTheStatusIsNotCriticalWhileTestPaymentsSettleAtTwoSites(t *testing.T) {
	for name, change := range map[string]func(scene){
		"they fail at two others":                         func(s scene) { s["validator-0-d"].Validator.Blocked = []string{"x"} },
		"three sites' replicas have no descriptor for us": func(s scene) { s.lose("shard-0-c", "shard-0-d", "shard-0-e") },
		"a leader's report is late":                       func(s scene) { s["shard-0-b"].Replica.Committed += 2 * maxLagEntries },
	} {
		s := healthyScene()
		s["validator-0-a"].Validator.Passed, s["validator-0-e"].Validator.Blocked = true, []string{"x"}
		if change(s); s.diagnose().Level != Critical {
			t.Errorf("%s: one site's word outweighs that", name)
		}
		s["validator-0-b"].Validator.Passed = true
		if got := s.diagnose(); got.Level != Degraded || strings.Contains(fmt.Sprint(got.Problems), "No majority") {
			t.Errorf("%s: %s, %v", name, got.Level, got.Problems)
		}
	}
}

func TestTheAskersClockDecidesBetweenTwoSitesAndTwoOthers(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		var reports []Report
		for _, site := range []protocol.Site{1, 2, 3, 3, 4, 4} {
			reports = append(reports, Report{Node: protocol.Node{Site: site}, Clock: now.Add(wrong * time.Duration(site/3)), ReceivedAt: now})
		}
		if got := MedianClock(reports); !got.Equal(now) {
			t.Errorf("two clocks that are %v out make the time %v out", wrong, got.Sub(now))
		}
	}
}

func TestTestPaymentsOfAnOldCoinKeyShowNothing(t *testing.T) {
	s, checkers := healthyScene(), protocol.Layout{Checkers: 1}.Nodes(protocol.Checker)
	s["validator-0-d"].Validator.Passed, s["validator-0-e"].Validator.Passed = true, true
	reports := []Report{{Node: checkers[4], Ready: true, Checker: &Checker{}}}
	for _, r := range s {
		reports = append(reports, *r)
	}
	c := Cluster{Nodes: append(layout.AllNodes(), checkers...), Ranges: 16, LacksCoinKey: []string{"validator-0-d", "validator-0-e", "checker-0-e"}}
	if got := c.Diagnose(reports); got.Settling {
		t.Error(got.Summary)
	}
}

func TestNothingSettlesWhileNoValidatorHasAMap(t *testing.T) {
	s := healthyScene()
	for _, r := range s {
		r.Serial = r.Node.Serial(0)
	}
	if got := s.diagnose(); got.Settling || got.Level != Critical {
		t.Error(got.Summary)
	}
}
