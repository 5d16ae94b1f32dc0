package admin

import (
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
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

func TestADeadBackupIsStillMissedAfterARotationOrANewFoundingOfTheMap(t *testing.T) {
	layout, self := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, protocol.Node{Role: protocol.Map}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
	}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, cluster.DefaultBasePort))}))
	change := func(revoked string, issued ...string) {
		m := c.Map().Next()
		m.Revoked = append(m.Revoked, revoked)
		for _, serial := range issued {
			m.Callers = append(m.Callers, clustermap.Caller{Role: protocol.Backup, Name: "default", Serial: serial})
		}
		c.Adopt(m)
	}
	start := func(generation uint64) *backupsHeard {
		credential := must(must(pki.LoadAuthority(c.AuthorityPath())).IssueNode(self, generation, "127.0.0.1"))
		return newBackupsHeard(Port{Cluster: c, Credential: credential, Log: slog.New(slog.DiscardHandler)})
	}
	want := func(when string, h *backupsHeard, serials ...string) {
		t.Helper()
		if got := h.addTo(health.Report{}).Backups; !slices.EqualFunc(got, serials, func(b health.Backup, serial string) bool { return b.Serial == serial }) {
			t.Errorf("%s, the backups that are watched are %+v", when, got)
		}
	}
	change("other", "old")
	h := start(0)
	want("before any has been begun", h)
	h.hear(pki.Identity{Name: "default", Serial: "old"}, BackupStatus{Store: "store", Place: "here"})
	change("old", "new")
	want("after a rotation", h, "new")
	if _, _, err := h.hear(pki.Identity{Name: "default", Serial: "new"}, BackupStatus{Store: "bare", Place: "here", Empty: true}); !errors.Is(err, ErrOtherStore) {
		t.Errorf("after a rotation, a store that has vanished gives %v", err)
	}
	refounded := start(clustermap.FirstVersion(1))
	want("after a new founding", refounded, "new")
	for _, serial := range []string{"new", "issued since"} {
		if _, _, err := refounded.hear(pki.Identity{Name: "default", Serial: serial}, BackupStatus{Store: "bare", Place: "here", Empty: true}); errors.Is(err, ErrOtherStore) != (serial == "new") {
			t.Errorf("after a new founding, an empty store gives the credential %q %v", serial, err)
		}
	}
	change("new")
	want("once its last credential is revoked", h)
	change("another", "last")
	if _, _, err := start(clustermap.FirstVersion(1)).hear(pki.Identity{Name: "default", Serial: "last"}, BackupStatus{Store: "fresh", Empty: true}); err != nil {
		t.Errorf("the successor of a credential that was awaited cannot begin a store: %v", err)
	}
}
