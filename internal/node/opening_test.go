//go:build long || tooling

package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// foundRestoredCoordinator starts one beside four peers that all give their leave.
func foundRestoredCoordinator(t *testing.T, opens time.Time, patience time.Duration) (founded bool, err error) {
	f, self := newRestoredFounders(t), protocol.Node{Role: protocol.Coordinator}
	for site := range protocol.Site(protocol.Sites) { // the coordinators take the ports that can be opened
		f.Nodes[self.At(site)], f.Nodes[founder.At(site)] = f.Nodes[founder.At(site)], f.Nodes[self.At(site)]
	}
	must(0, f.Save())
	c, log := must(cluster.Load(f.Path())), slog.New(slog.DiscardHandler)
	for site := protocol.Site(1); site < protocol.Sites; site++ {
		go admin.Port{Cluster: c, Credential: must(c.NodeCredential(self.At(site))), Log: log}.Serve(t.Context(), f.ports[site])
	}
	n := &node{Options: Options{Cluster: c, Self: self, DataDir: t.TempDir(), Log: log}, credential: must(c.NodeCredential(self)), restore: f.restore}
	n.admin = admin.NewClient(c, n.credential)
	dir := must(storage.OpenDir(n.DataDir))
	defer dir.Close()
	must(0, os.WriteFile(filepath.Join(n.DataDir, cluster.FoundingMarker), []byte(c.FoundingText(self)), 0o600))
	must(0, directory.First{Opens: opens.Unix()}.Write(dir, self, c.Genesis.Ledger(n.restore.Build)))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	err = n.foundIfNew(ctx, dir)
	return slices.Contains(must(dir.List()), storage.ManifestName), err
}

func TestNoDeadlinePassesEarlyAfterARestore(t *testing.T) {
	logTime := time.Now().Add(4 * time.Second).Truncate(time.Second)
	if founded, err := foundRestoredCoordinator(t, logTime, time.Minute); !founded || err != nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
	if early := time.Until(logTime); early > 0 {
		t.Errorf("a cluster that starts at once ends the time to capture %v early", early)
	}
}

func TestAClockThatIsAheadDoesNotSetARestoredClustersTime(t *testing.T) {
	if founded, err := foundRestoredCoordinator(t, time.Now().AddDate(1, 0, 0), 2*time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a year before its time, founded is %t, and the error %v", founded, err)
	}
}
