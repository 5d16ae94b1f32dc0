package admin

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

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
	m = c.Map()
	c.Adopt(must(m.Apply(clustermap.Command{Verb: clustermap.Watch, Backups: h.begun(m), After: m.Version, Caller: clustermap.NodeCaller(self, 0)})))
	must(0, os.Remove(h.path()))
	if after := watched(); after < before {
		t.Errorf("after a restart it watched %d backups, and with a new disk %d", before, after)
	}
}

func TestTheMapListsEachBackupUntilItsCredentialIsRevoked(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		b.report = func(n protocol.Node) health.Report { return health.Report{Node: n} }
		b.start(0, 1, 2, 3, 4)
		authority, operator := must(pki.LoadAuthority(b.cluster.AuthorityPath())), b.operator()
		wantStores := func(when string, want ...string) {
			t.Helper()
			time.Sleep(10 * PollInterval)
			var stores []string
			for _, backup := range must(operator.Latest(t.Context())).Backups {
				stores = append(stores, backup.Store)
			}
			if slices.Sort(stores); !slices.Equal(stores, want) {
				t.Errorf("%s, the map lists the stores %q", when, stores)
			}
		}
		var serial string
		for _, store := range []string{"far", "near"} {
			credential := must(authority.Issue(protocol.Backup, "default"))
			leader := Host{mapAt(0), b.cluster.Endpoint(mapAt(0))}
			must(0, BackupClient{b.client(credential)}.Tell(t.Context(), leader, BackupStatus{Store: store, Place: store}))
			serial = credential.Serial
		}
		wantStores("once two have begun", "far", "near")
		if r := operator.GatherAt(t.Context(), map[protocol.Node]cluster.Endpoint{mapAt(4): b.cluster.Endpoint(mapAt(4))})[0]; len(r.Backups) != 2 {
			t.Errorf("a replica that has heard neither awaits %+v", r.Backups)
		}
		if _, err := operator.Change(t.Context(), clustermap.Command{Verb: clustermap.Watch, After: operator.cluster.Map().Version}); err == nil {
			t.Error("an operator has emptied the list")
		}
		must(operator.Change(t.Context(), clustermap.Command{Verb: clustermap.Revoke, Serial: serial}))
		wantStores("after a revocation", "far")
		if restored := must(operator.cluster.Map().ForRestore(1, time.Now())); restored.Backups != nil {
			t.Errorf("a restored cluster awaits %+v", restored.Backups)
		}
	})
}

func TestALiveBackupDoesNotSpeakForADeadOneOfItsNameAfterANewFoundingOfTheMap(t *testing.T) {
	c := newBed(t).cluster
	m := c.Map().Next()
	for _, serial := range []string{"dead", "live"} {
		m.Callers = append(m.Callers, clustermap.Caller{Role: protocol.Backup, Name: "default", Serial: serial})
		m.Backups = append(m.Backups, clustermap.Backup{Name: "default", Serial: serial, Store: serial})
	}
	c.Adopt(m)
	credential := must(must(pki.LoadAuthority(c.AuthorityPath())).IssueNode(mapAt(0), clustermap.FirstVersion(1), "127.0.0.1"))
	h := newBackupsHeard(Port{Cluster: c, Credential: credential, Log: slog.New(slog.DiscardHandler)})
	h.hear(pki.Identity{Name: "default", Serial: "live"}, BackupStatus{Store: "live"})
	if watched := h.addTo(health.Report{}).Backups; len(watched) != 2 {
		t.Errorf("the backups that are watched are %+v", watched)
	}
}
