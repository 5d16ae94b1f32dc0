package licence

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/uptime"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// hosts has the five replicas of one shard.
type hosts struct {
	t        *testing.T
	cluster  *cluster.Cluster
	offline  string
	reports  []health.Report
	licensed int
}

func newHosts(t *testing.T, f Founding) *hosts {
	h := &hosts{t: t, cluster: new(cluster.Cluster), offline: t.TempDir()}
	h.cluster.Genesis.IssuerKeys = []money.PublicKey{money.GenerateKey().Public()}
	must(0, Announce(h.offline, h.cluster, f))
	return h.install(f.Build, "first")
}

func (h *hosts) install(build, token string) *hosts {
	h.reports, h.licensed = nil, 0
	for site := range protocol.Site(protocol.Sites) {
		h.reports = append(h.reports, health.Report{
			Node: protocol.Node{Role: protocol.Shard, Site: site}, Clock: time.Now(), Replica: &health.Replica{State: health.Loading},
			WantsLicence: &health.LicenceRequest{Ledger: fmt.Sprintf("%x", h.cluster.Genesis.Ledger(build)), Token: token},
		})
	}
	return h
}

func (h *hosts) Gather(context.Context) []health.Report { return h.reports }

func (h *hosts) License(_ context.Context, node protocol.Node, _ health.LicenceRequest) error {
	h.licensed++
	h.reports[node.Site].WantsLicence, h.reports[node.Site].Replica.State = nil, health.Following
	return nil
}

// issue runs one round, and returns how many replicas have been licensed since they were installed.
func (h *hosts) issue(stoppedBy time.Time) (int, error) {
	var replicas []protocol.Node
	for _, r := range h.reports {
		replicas = append(replicas, r.Node)
	}
	_, err := must(Open(h.offline)).Issue(h.t.Context(), h, replicas, stoppedBy, 0)
	return h.licensed, err
}

func (h *hosts) want(licensed int, when string) {
	h.t.Helper()
	if got := must(h.issue(time.Time{})); got != licensed {
		h.t.Errorf("%s, %d replicas are licensed", when, got)
	}
}

func TestEachReplicaIsLicensedForOneUnpackingUntilItHasRun(t *testing.T) {
	h := newHosts(t, Founding{})
	h.want(5, "at first")
	h.install("", "second").want(0, "from a second unpacking")
	h.install("", "first").want(5, "after a restart before the founding")
	h.want(5, "once they run")
	h.install("", "first").want(0, "from snapshots")
}

func TestOnlyTheLastLedgerIsLicensed(t *testing.T) {
	h := newHosts(t, Founding{})
	must(0, Announce(h.offline, h.cluster, Founding{Build: "a build"}))
	h.want(0, "from the bundles of genesis, after a restore")
	h.install("a build", "first").want(5, "from those of the restore")
}

func TestOfflineKeysOfAnEarlierReleaseLicenseNothing(t *testing.T) {
	offline := t.TempDir()
	if _, err := Open(offline); err == nil || len(must(os.ReadDir(offline))) > 0 {
		t.Errorf("the error is %v", err)
	}
}

func TestNoLicenceIsGivenByTheClocksOfThreeSites(t *testing.T) {
	h := newHosts(t, Founding{})
	h.reports = h.reports[:protocol.Majority]
	h.want(0, "with two sites away")
}

func TestABuildWhoseClockWasBehindGetsNoLicence(t *testing.T) {
	now, up := time.Now(), uptime.Now()
	if up.Boot == "" {
		t.Skip("this system tells no uptime")
	}
	hourAgo, upHourAgo := now.Add(-time.Hour), uptime.Reading{Boot: up.Boot, Elapsed: up.Elapsed - time.Hour}
	for name, c := range map[string]struct {
		uptime    uptime.Reading
		stoppedBy time.Time
		refusal   string
	}{
		"made an hour ago":                 {uptime: upHourAgo},
		"made just now":                    {uptime: up, refusal: "behind"},
		"behind, but after the disaster":   {uptime: up, stoppedBy: hourAgo.Add(-time.Second)},
		"behind, and before the disaster":  {uptime: up, stoppedBy: hourAgo.Add(time.Second), refusal: "still ran"},
		"before a reboot":                  {refusal: "--stopped-by"},
		"before a reboot, with a word":     {stoppedBy: hourAgo},
		"before a reboot and the disaster": {stoppedBy: now, refusal: "--from-build"},
	} {
		h := newHosts(t, Founding{Build: "a build", BuiltAt: hourAgo, Uptime: c.uptime})
		h.reports[0].Clock, h.reports[1].Clock = hourAgo, now.AddDate(1, 0, 0)
		licensed, err := h.issue(c.stoppedBy)
		if refused := c.refusal != ""; (err != nil) != refused || (licensed == 0) != refused || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: %d replicas are licensed, and the error is %v", name, licensed, err)
		}
	}
}
