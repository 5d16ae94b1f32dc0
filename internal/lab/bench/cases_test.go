package bench

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/bench/figures"
)

func TestEveryCaseIsARunThatCanBeMade(t *testing.T) {
	for _, c := range Cases() {
		trial := Trial{Phases: []figures.Phase{{Workload: "payday", Rate: 1000, Seconds: c.Seconds}}, TopRate: 1500}
		c.Adjust(&trial)
		options := optionsOf()
		options.Phases = trial.Phases
		if chosen, _ := ChooseCases([]string{c.Name}); len(chosen) != 1 || trial.check(options) != nil || options.Check() != nil {
			t.Errorf("%s names %d cases: %v, %v", c.Name, len(chosen), trial.check(options), options.Check())
		}
	}
	if _, err := ChooseCases([]string{"thin", "thinn"}); err == nil {
		t.Error("a misspelt case was taken")
	}
}

func TestACaseIsMissedByAnyOfItsBounds(t *testing.T) {
	chosen, _ := ChooseCases([]string{"thin-machine"})
	for want, change := range map[string]func(*figures.Summary){
		"max 1500/1500 ms; sound leaders evicted 0/0":                          func(*figures.Summary) {},
		"max 1501/1500 ms MISSED; sound leaders evicted 0/0":                   func(s *figures.Summary) { s.MaxMS, s.MaxUnstalledMS = 1501, 1501 },
		"max 1500/1500 ms; sound leaders evicted 1/0 MISSED":                   func(s *figures.Summary) { s.SoundLeadersEvicted = 1 },
		"max 1500/1500 ms; sound leaders evicted 0/0; right answers MISSED":    func(s *figures.Summary) { s.WrongAnswers = 1 },
		"max 1500/1500 ms; sound leaders evicted 0/0; whole at the end MISSED": func(s *figures.Summary) { s.WholeAtEnd = false },
	} {
		s := figures.Summary{AuditBalanced: true, MaxUnstalledMS: 1500, Failover: new(figures.Failover), Recovery: &figures.Recovery{WholeAtEnd: true}}
		s.MaxMS = 1500
		change(&s)
		if line, kept := chosen[0].Judge(nil, &s); line != want || kept == strings.Contains(want, "MISSED") {
			t.Errorf("got %q, kept %t; want %q", line, kept, want)
		}
	}
}
