package clustermap

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/health"
)

func TestNoSiteRestartsJustAfterAnother(t *testing.T) {
	r := newRig(t)
	reports := r.reports()
	for i := range reports {
		reports[i].Program, reports[i].JustStarted = newProgram, reports[i].Node.Site == 1
	}
	if u := r.PlanRestarts(0, reports, func(r health.Report) bool { return !r.JustStarted }); u.Next != AwaitSites || u.Site != "b" {
		t.Errorf("with four sites left, it says %s %s", u.Next, u.Site)
	}
	if u := r.PlanRestarts(0, reports, func(health.Report) bool { return false }); u.Next != UpgradeDone {
		t.Errorf("with none left, it says %s %s", u.Next, u.Site)
	}
}

// Bugs 593 and 1723.
func TestAnUpgradeNamesTheBackupsThatItWouldStop(t *testing.T) {
	r, next := newRig(t), newProgram
	next.Levels.Newest++
	reports := r.reports()
	for i := range reports {
		reports[i].Program = next
		reports[i].Backups = []health.Backup{{Name: "old", Serial: "a", Program: newProgram}, {Name: "upgraded", Serial: "b", Program: next}, {Name: "silent", Serial: "c"}}
	}
	if u := r.PlanUpgrade(next, 0, reports); len(u.OldBackups) != 2 || u.OldBackups[0] != "old" || u.OldBackups[1] != "silent" {
		t.Errorf("it names %v", u.OldBackups)
	}
}
