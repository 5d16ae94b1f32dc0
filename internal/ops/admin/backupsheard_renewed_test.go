package admin

import (
	"encoding/json"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Bug 592.
func TestABackupWithANewCredentialIsNotMissedUnderItsOldOne(t *testing.T) {
	port := Port{Cluster: new(cluster.Cluster)}
	hear := func(h *backupsHeard, name, serial, store string) (saved bool) {
		b, saved, err := h.hear(pki.Identity{Name: name, Serial: serial}, BackupStatus{Store: store})
		must(b, err).saved = true
		return saved
	}
	first, restarted := &backupsHeard{port: port}, &backupsHeard{port: port}
	hear(first, "default", "a1", "near")
	hear(first, "default", "a2", "far")
	must(0, json.Unmarshal(must(json.Marshal(first.all)), &restarted.all))
	for _, h := range []*backupsHeard{first, restarted} {
		if hear(h, "default", "b1", "near") {
			t.Error("the new serial would not be saved")
		}
		hear(h, "other", "b2", "far")
		var serials []string
		for _, b := range h.addTo(health.Report{}).Backups {
			serials = append(serials, b.Serial)
		}
		if slices.Sort(serials); !slices.Equal(serials, []string{"a2", "b1", "b2"}) {
			t.Errorf("the backups that are watched are %v", serials)
		}
	}
}
