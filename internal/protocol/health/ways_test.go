package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAValidatorWhoseAPIPortIsShutListsNothing(t *testing.T) {
	s := healthyScene()
	s["validator-0-a"].Validator.Shut, s["validator-0-b"].Validator.Shut = true, true
	if status := s.diagnose(); !status.Settling || status.SitesToSpare != 0 {
		t.Errorf("settling is %t, with %d sites to spare", status.Settling, status.SitesToSpare)
	}
}

// wallOff has a node ping those that it may need, of which one role's do not answer.
func (s scene) wallOff(name string, role protocol.Role) {
	var reports []Report
	for _, r := range s {
		reports = append(reports, *r)
	}
	s[name].Unreached = slices.DeleteFunc(s[name].MayNeed(reports), func(n protocol.Node) bool { return n.Role != role })
}

func TestValidatorsThatReachNoShardServeNoPayee(t *testing.T) {
	s := healthyScene()
	for _, name := range []string{"validator-0-a", "validator-0-b"} {
		s[name].Validator.Checkers = []protocol.Node{}
		s.wallOff(name, protocol.Shard)
	}
	if status := s.diagnose(); status.SitesToSpare != 1 || !strings.Contains(fmt.Sprint(status.Problems), "validator-0-a to shard-0-a") {
		t.Errorf("%d sites are spare, and the problems are %v", status.SitesToSpare, status.Problems)
	}
}

func TestTwoFastClocksOfThreeDoNotOutvoteTheThirdAndTheAskers(t *testing.T) {
	now := time.Unix(1e9, 0)
	var reports []Report
	for site, wrong := range []time.Duration{time.Hour, time.Hour, 0} {
		reports = append(reports, Report{Node: protocol.Node{Site: protocol.Site(site)}, Clock: now.Add(wrong), ReceivedAt: now})
	}
	if got := MedianClock(reports); !got.Equal(now) {
		t.Errorf("the time is %v out", got.Sub(now))
	}
}

// Bug 1901. A client acts on no answer that only one site has given.
func TestNothingSettlesWhileValidatorsServeAtOnlyOneSite(t *testing.T) {
	for name, fail := range map[string]func(s scene, validator string){
		"is dead":            func(s scene, v string) { s.lose(v) },
		"is not ready":       func(s scene, v string) { s[v].Ready = false },
		"fails its tests":    func(s scene, v string) { s[v].Validator.Blocked = []string{"x"} },
		"says to try again":  func(s scene, v string) { s[v].Validator.RefusingMS = 3000 },
		"admits no provider": func(s scene, v string) { s[v].Serial = s[v].Node.Serial(0) },
	} {
		for _, lost := range [][]string{{"validator-0-c", "validator-0-d", "validator-0-e"}, {"validator-0-c", "-d", "-e"}} {
			s := healthyScene()
			s["validator-0-a"].Validator.Passed = true
			if s.lose(lost...); !s.diagnose().Settling {
				t.Errorf("without %v, two sites' validators are not enough", lost)
			}
			fail(s, "validator-0-b")
			if got := s.diagnose(); got.Settling || got.Level != Critical || strings.Contains(fmt.Sprint(got.Problems), "go on") {
				t.Errorf("without %v, one of the last two %s: %s %v", lost, name, got.Summary, got.Problems)
			}
		}
	}
}

func TestTheValidatorsOfSitesThatAreHiddenFromTheStatusAreNotMissed(t *testing.T) {
	s := healthyScene()
	s.lose("-b", "-c", "-d", "-e")
	s["validator-0-a"].Validator.Passed = true
	if got := s.diagnose(); !got.Settling || got.Level != Degraded {
		t.Error(got.Summary, got.Problems)
	}
}
