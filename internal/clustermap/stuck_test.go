package clustermap

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestAJobThatHasWaitedForADayIsNotHealthy(t *testing.T) {
	r := newRig(t)
	r.silent, r.change = []protocol.Node{named("shard-2-e")}, func(report *health.Report) { report.Clock = r.now }
	must(r.add(protocol.Shard))
	r.expect(Starting, "shard-2-e is not")
	r.now = r.now.Add(24 * time.Hour)
	r.expect(Starting, "shard-2-e is not")
	if status := r.Diagnose(r.reports()); status.Level == health.Healthy {
		t.Errorf("the status is healthy beside %v", status.Jobs)
	}
}
