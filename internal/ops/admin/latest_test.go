package admin

import (
	"encoding/json"
	"testing"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A follower may hear its leader, and yet lack the signatures on the latest version.
func TestOneFollowerDoesNotVouchForTheMap(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		b.start(1)
		if _, err := b.operator().Latest(t.Context()); err == nil {
			t.Error("the map is taken for current on one follower's word")
		}
		b.start(2, 3)
		if _, err := b.operator().Latest(t.Context()); err != nil {
			t.Errorf("with three followers: %v", err)
		}
	})
}

func TestAStoppedBackupsReleaseOutlivesARestartOfTheMap(t *testing.T) {
	port := Port{Cluster: new(cluster.Cluster)}
	first, restarted := &backupsHeard{port: port}, &backupsHeard{port: port}
	for _, program := range []health.Program{{Release: "old"}, {Release: "new"}} {
		b, saved, err := first.hear(pki.Identity{Name: "default", Serial: "a"}, BackupStatus{Store: "near", Program: program})
		must(b, err).saved = true
		must(0, json.Unmarshal(must(json.Marshal(first.all)), &restarted.all))
		if got := restarted.addTo(health.Report{}).Backups[0].Program; saved || got != program {
			t.Errorf("the backup ran %v, and is said to have run %v, or that is not saved", program, got)
		}
	}
}
