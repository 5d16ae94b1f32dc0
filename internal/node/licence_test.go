//go:build long || tooling

package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/storage"
)

// newRealFounders returns those of a restore that is no trial, with bundles like an earlier release's, which say nothing of a licence.
func newRealFounders(t *testing.T) *founders {
	f := newRestoredFounders(t)
	must(0, os.Remove(f.TrialIssuerKeyPath(0)))
	must(0, os.Remove(filepath.Join(f.DataDir(founder), "..", "licence.txt")))
	must(0, licence.Announce(f.OfflineDir(), f.Cluster, licence.Founding{Build: f.restore.Build}))
	return f
}

// A licensing is the operator's way to the replica at site a, beside four sites that only give their time.
type licensing struct{ *admin.Client }

func (l licensing) Gather(ctx context.Context) []health.Report {
	reports := l.Client.Gather(ctx)
	for site := range protocol.Site(protocol.Sites) {
		reports = append(reports, health.Report{Node: protocol.Node{Role: protocol.Validator, Site: site}, Clock: time.Now()})
	}
	return slices.DeleteFunc(reports, func(r health.Report) bool { return r.Node.Role == protocol.Shard && r.Node != founder })
}

// installAndLicense starts the replica at site a from a new unpacking, while an operator runs `kestrel licence`.
func (f *founders) installAndLicense(patience time.Duration) (founded bool, result licence.Result) {
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	n := &node{Options: Options{Cluster: f.Cluster, Self: founder, DataDir: f.unpack(f.FoundingText(founder)), Log: slog.New(slog.DiscardHandler)}, credential: must(f.NodeCredential(founder)), restore: f.restore}
	n.admin = admin.NewClient(f.Cluster, n.credential)
	socket := must(f.ports[0].(*net.TCPListener).File()) // a copy, so that the port is never free for another to take
	defer socket.Close()
	port := must(net.FileListener(socket))
	defer port.Close()
	go n.adminPort().Serve(ctx, port)
	dir := must(storage.OpenDir(n.DataDir))
	defer dir.Close()
	ended := make(chan error)
	go func() { ended <- n.foundIfNew(ctx, dir) }()
	operator := licensing{admin.NewClient(f.Cluster, must(f.Credential(protocol.Operator, f.CredentialPath(protocol.Operator, cluster.DefaultName))))}
	defer operator.Close()
	for {
		result = must(must(licence.Open(f.OfflineDir())).Issue(f.t.Context(), operator, []protocol.Node{founder}, time.Time{}, 0))[0]
		if result.Standing == licence.Refused {
			time.AfterFunc(3*time.Second, cancel) // in which the peers consent
			<-ended
			return slices.Contains(must(dir.List()), storage.ManifestName), result
		}
		select {
		case <-ended:
			return slices.Contains(must(dir.List()), storage.ManifestName), result
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func TestFreshBundlesThatAreInstalledTwiceFoundOneLedger(t *testing.T) {
	f := newRealFounders(t)
	f.open(1, 2, 3, 4)
	if founded, result := f.installAndLicense(time.Minute); !founded {
		t.Fatalf("the replica has not been founded: %+v", result)
	}
	for _, record := range must(filepath.Glob(filepath.Join(f.Dir(), "nodes/*/founder-*"))) {
		must(0, os.Remove(record))
	}
	if founded, result := f.installAndLicense(time.Minute); founded || result.Standing != licence.Refused {
		t.Errorf("the second time, founded is %t, and the result %+v", founded, result)
	}
}

func TestAReplicaWithNoLicenceOnlyJoinsThreeThatVote(t *testing.T) {
	f := newRealFounders(t)
	path := f.unpack(f.FoundingText(founder))
	f.open(1, 2, 3, 4)
	if founded, err := f.start(path, 2*time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("beside four new peers, founded is %t, and the error %v", founded, err)
	}
	for site := range f.states {
		f.states[site].Store(&health.Replica{State: health.Following})
	}
	if founded, err := f.start(path, time.Minute); !founded || err != nil {
		t.Errorf("beside peers that vote, founded is %t, and the error %v", founded, err)
	}
}

func TestAReplicaTakesOnlyTheLicenceThatItAskedFor(t *testing.T) {
	var desk licenceDesk
	own := health.LicenceRequest{Ledger: "ledger", Token: "token"}
	if desk.take(own) {
		t.Error("it takes a licence before it has asked")
	}
	desk.ask(own)
	if desk.take(health.LicenceRequest{Ledger: "ledger", Token: "other"}) || desk.take(health.LicenceRequest{Ledger: "other", Token: "token"}) || desk.wanted() == nil {
		t.Error("it takes another's licence")
	}
	if !desk.take(own) || desk.wanted() != nil {
		t.Error("it does not take its own")
	}
}
