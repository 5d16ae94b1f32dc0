//go:build findings

package admin

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Bug 871. Each replica of the map keeps its own list of backups, which a new disk lacks.
func TestADeadBackupIsStillMissedByAReplicaWithANewDisk(t *testing.T) {
	layout, self := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, protocol.Node{Role: protocol.Map}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
	}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, cluster.DefaultBasePort))}))
	m := c.Map().Next()
	m.Callers = append(m.Callers, clustermap.Caller{Role: protocol.Backup, Name: "default", Serial: "first"})
	c.Adopt(m)
	port := Port{Cluster: c, Credential: must(c.NodeCredential(self)), Log: slog.New(slog.DiscardHandler)}
	watched := func() int { return len(newBackupsHeard(port).addTo(health.Report{}).Backups) }

	h := newBackupsHeard(port)
	b, _, _ := h.hear(pki.Identity{Name: "default", Serial: "first"}, BackupStatus{Store: "store", Place: "here"})
	must(0, os.MkdirAll(filepath.Dir(h.path()), 0o700))
	must(0, h.save(b))
	before := watched()
	must(0, os.Remove(h.path()))
	if after := watched(); after < before {
		t.Errorf("after a restart it watched %d backups, and with a new disk %d", before, after)
	}
}
