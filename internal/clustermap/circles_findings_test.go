//go:build findings

package clustermap

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Bug 96. Two of a new shard's nodes keep failing in turn, so what the job waits for keeps changing.
func TestAJobThatGoesRoundInCirclesIsNotHealthy(t *testing.T) {
	r := newRig(t)
	r.change = func(report *health.Report) { report.Clock = r.now }
	must(r.add(protocol.Shard))
	for i := range 48 {
		failing := []string{"shard-2-d", "shard-2-e"}[i%2]
		r.now, r.silent = r.now.Add(30*time.Minute), []protocol.Node{named(failing)}
		r.expect(Starting, failing+" is not")
	}
	if status := r.Diagnose(r.reports()); status.Level == health.Healthy {
		t.Errorf("the status is healthy beside %v", status.Jobs)
	}
}
