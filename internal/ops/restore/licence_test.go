//go:build long || tooling

package restore_test

import (
	"context"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/uptime"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// newHosts have one replica at each site, which asks for a licence.
type newHosts struct {
	request  health.LicenceRequest
	licensed int
}

func (h *newHosts) Gather(context.Context) (reports []health.Report) {
	for site := range protocol.Site(protocol.Sites) {
		reports = append(reports, health.Report{Node: shardA.At(site), Clock: time.Now(), Replica: &health.Replica{State: health.Loading}, WantsLicence: &h.request})
	}
	return reports
}

func (h *newHosts) License(context.Context, protocol.Node, health.LicenceRequest) error {
	h.licensed++
	return nil
}

// The true time is an hour later than the first build's. The operator does as the refusal says.
func TestAClockThatIsBehindCallsNoLostPaymentExpired(t *testing.T) {
	if uptime.Now().Boot == "" {
		t.Skip("this system tells no uptime")
	}
	d := newDesk(t).base()
	check(os.Remove(d.Cluster.TrialIssuerKeyPath(0))) // so it is no trial
	lostExpiry, again := time.Now().Add(time.Hour).Unix(), allDestroyed
	starts := func(ctx context.Context) bool {
		register := must(licence.Open(d.Offline))
		hosts := &newHosts{request: health.LicenceRequest{Ledger: register.Ledger, Token: "token"}}
		_, err := register.Issue(ctx, hosts, []protocol.Node{shardA}, time.Time{}, 0)
		return err == nil && hosts.licensed > 0
	}
	again.FromBuild = must(d.afresh().Build(t.Context(), allDestroyed, d.books(0))).Build
	d.fetch("behind")
	d.later(time.Hour, func(ctx context.Context) {
		if starts(ctx) {
			t.Error("the cluster starts from the build that is behind")
		}
		must(d.afresh().Build(ctx, again, d.books(0)))
		_, nodes, err := d.afresh().Fetch(ctx, d.delivery("right"))
		if check(err); !starts(ctx) {
			t.Error("it does not start from the second build")
		}
		if restored := nodes[0].Bundle.Map().Topology; restored.AfterRestores(protocol.Expired, lostExpiry) != protocol.LostInRestore {
			t.Errorf("a lost payment is called expired, since the restores are %v", restored.Restores)
		}
	})
}
