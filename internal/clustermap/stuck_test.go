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

// Two of a new shard's nodes keep failing in turn, so what the job waits for keeps changing.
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

// A new host fetches for six hours. One gets through its checkpoint and then its old outcomes, and the other keeps beginning again.
func TestOnlyAFetchThatKeepsBeginningAgainStandsStill(t *testing.T) {
	for period, stuck := range map[int64]bool{6: false, 2: true} {
		r, node := newRig(t), named("coordinator-0-e")
		r.change = func(report *health.Report) { report.Clock = r.now }
		r.Map = r.Next()
		must(r.Move(r.place(node), r.reports()))
		host := health.Report{Node: node, Copy: new(health.Copy), Replica: new(health.Replica)}
		r.expect(Copying, "catching up", host)
		named := false
		for i := range int64(12) {
			r.now, host.Copy.BytesToFetch, host.Replica.Applied = r.now.Add(30*time.Minute), (period-i%period)*1e9, uint64(i/6)
			r.expect(Copying, "catching up", host)
			named = named || r.Diagnose(r.reports()).Level != health.Healthy
		}
		if named != stuck {
			t.Errorf("with a fetch that rises every %d half hours, the job was named: %t", period, named)
		}
	}
}
