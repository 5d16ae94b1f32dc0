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
