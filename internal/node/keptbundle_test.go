//go:build long || tooling

package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Four sites are installed again. Only site e remembers the first founding, and it is away at first.
func TestKeptBundlesFoundNothingWhileTheFifthSiteIsAway(t *testing.T) {
	dated := func(from time.Duration) func(string) error {
		return func(path string) error {
			return os.WriteFile(path, []byte(time.Now().Add(from).Format(time.RFC3339)), 0o600)
		}
	}
	for name, age := range map[string]func(string) error{"old": dated(-25 * time.Hour), "a clock that is behind": dated(48 * time.Hour), "undated": os.Remove} {
		t.Run(name, func(t *testing.T) {
			f := newRestoredFounders(t)
			must(0, age(filepath.Join(f.DataDir(founder), "..", "written.txt")))
			must(0, os.WriteFile(filepath.Join(f.DataDir(founder.At(4)), "..", "founder-a"), []byte("founded"), 0o600))
			path := f.unpack(f.FoundingText(founder))
			f.open(1, 2, 3)
			if founded, err := f.start(path, 3*time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("without site e, founded is %t, and the error %v", founded, err)
			}
			f.open(4)
			if founded, err := f.start(path, time.Minute); founded || err != nil {
				t.Errorf("with site e, founded is %t, and the error %v", founded, err)
			}
		})
	}
}

func TestAnUndatedBundleFoundsANewClusterOfFiveSites(t *testing.T) {
	f := newFounders(t)
	must(0, os.Remove(filepath.Join(f.DataDir(founder), "..", "written.txt")))
	f.open(1, 2, 3, 4)
	if founded, err := f.start(f.unpack(f.FoundingText(founder)), time.Minute); !founded || err != nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
}

func TestALateSiteJoinsThreeThatVoteThoughTheFourthIsLost(t *testing.T) {
	f := newFounders(t)
	must(0, os.Remove(filepath.Join(f.DataDir(founder), "..", "written.txt")))
	for site := range f.states {
		f.states[site].Store(&health.Replica{State: health.Following})
	}
	f.open(1, 2, 3)
	if founded, err := f.start(f.unpack(f.FoundingText(founder)), time.Minute); !founded || err != nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
}

func TestFourFreshBundlesOfInitFoundNothing(t *testing.T) {
	f := newFounders(t)
	f.open(1, 2, 3)
	f.ports[4].Close()
	if founded, err := f.start(f.unpack(f.FoundingText(founder)), time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
}

func TestFiveBundlesOfLastYearFoundNothingButJoinALedgerThatRuns(t *testing.T) {
	f := newFounders(t)
	must(0, os.WriteFile(filepath.Join(f.DataDir(founder), "..", "written.txt"), []byte(time.Now().AddDate(-1, 0, 0).Format(time.RFC3339)), 0o600))
	path := f.unpack(f.FoundingText(founder))
	f.open(1, 2, 3, 4)
	if founded, err := f.start(path, time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("beside four new peers, founded is %t, and the error %v", founded, err)
	}
	for site := range f.states {
		f.states[site].Store(&health.Replica{State: health.Following})
	}
	if founded, err := f.start(path, time.Minute); !founded || err != nil {
		t.Errorf("beside peers that vote, founded is %t, and the error %v", founded, err)
	}
}

func TestANewReplicaThatCannotReadItsBundlesMapWaitsForAnother(t *testing.T) {
	n, dir := claimant(t)
	n.Cluster = must(cluster.Load(n.Cluster.Path()))
	n.admin = admin.NewClient(n.Cluster, must(n.Cluster.NodeCredential(n.Self)))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := n.foundIfNew(stopped, dir); !errors.Is(err, context.Canceled) {
		t.Errorf("it should wait for the map, and ended with %v", err)
	}
}
