package restore_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

// longAgo is a word on when the cluster stopped that leaves all the evidence to the logs and the claims.
var longAgo = time.Unix(1, 0)

// claimAs returns options with one claim, signed with a credential that no map lists.
func (d *desk) claimAs(authority *pki.Authority, provider string, p *pay) (restore.Options, *pki.Credential) {
	credential, file := must(authority.Issue(protocol.Provider, provider)), must(os.CreateTemp(d.dir, "claims"))
	defer file.Close()
	must(client.WriteClaimsSince(file, d.Cluster.ClientConfig(credential, 0), time.Unix(0, 0), func(yield func(client.Claim, error) bool) { yield(client.Claim{Payment: p.raw}, nil) }))
	return restore.Options{Claims: file.Name(), StoppedBy: longAgo}, credential
}

func (d *desk) issuing() *pki.Authority { return must(pki.LoadAuthority(d.Cluster.AuthorityPath())) }

func (d *desk) replaceAuthority() {
	trust := must(d.Cluster.Trust())
	d.Store.Trust = trust.Begin(must(cluster.NextAuthority(d.Offline, trust, time.Hour))).Reissue().Finish()
	check(d.Cluster.SaveTrust(d.Store.Trust))
	check(cluster.PromoteAuthority(d.Offline, d.Store.Trust))
}

// shipMap stores a new version, signed under the present authority.
func (d *desk) shipMap(revoked ...string) {
	m := d.Cluster.Map().Next()
	m.Revoked = revoked
	check(must(cluster.ReadOffline(d.Offline, d.Cluster)).SignFirst(d.Cluster, m))
	d.Next.Setup.Map = must(d.Store.PutObject(d.Context(), d.Next.Number, cluster.EncodeCopy(m)))
	d.ship()
}

// By such a clock, true claims would expire too late, and unclaimed payments would be called expired (bug 565).
func TestADeskWhoseClockIsBehindTheBackupIsRefused(t *testing.T) {
	d := newDesk(t).base()
	d.time += 400
	o := restore.Options{Claims: filepath.Join(d.dir, "claims")}
	d.writeClaims(o.Claims, protocol.Provider, d.transfer(1, d.coinAt(0)))
	if plan := must(d.Plan(t.Context(), o)); plan.Redone != 1 {
		t.Errorf("by a true clock the plan is %+v", plan)
	}
	synctest.Test(t, func(t *testing.T) { // which begins in the year 2000
		wantError[restore.Plan](t, "set it right")(d.Plan(t.Context(), o))
	})
}

// Bug 566.
func TestACoordinatorThatHadYetToStartWidensNoSpan(t *testing.T) {
	s := newStory(t).audit()
	want := must(s.work()).Report.Span
	s.entries[backup.Group{Role: protocol.Coordinator, Number: 1}] = nil
	if got := must(s.work()).Report.Span; got != want || want.From != s.time {
		t.Errorf("the span is %v, and without that coordinator %v", got, want)
	}
}

// Bug 567.
func TestARetiredAuthoritySignsNoClaimOrRecordOnceTheClusterHasLeftIt(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	claims, records := restore.Options{Claims: filepath.Join(d.dir, "claims")}, restore.Options{Records: filepath.Join(d.dir, "records")}
	d.writeClaims(claims.Claims, protocol.Provider, d.transfer(1, d.coinAt(0)))
	must(restore.Retire(d.Cluster, shardA, "", records.Records, true))
	d.replaceAuthority()
	must(d.Plan(ctx, claims)) // the cluster may have ended before that
	must(d.Plan(ctx, records))
	d.shipMap()
	wantError[restore.Plan](t, "Ask the provider for another file")(d.Plan(ctx, claims))
	wantError[restore.Plan](t, "no node of this cluster has signed it")(d.Plan(ctx, records))
}

// Unpacking would call the whole bundle one of the old cluster's, and advise destroying it.
func TestAFetchAddsNothingToABundleOfACoinKey(t *testing.T) {
	d := newDesk(t).base()
	must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	to, home := d.delivery(""), filepath.Join(d.Cluster.BundleDir(d.Cluster.Nodes[shardA].Host), "nodes", "checker-0-a")
	to.Out = ""
	check(os.MkdirAll(home, 0o700))
	check(os.WriteFile(filepath.Join(home, "coin.key"), nil, 0o600))
	_, nodes, err := d.afresh().Fetch(t.Context(), to)
	wantError[[]*restore.Fetched](t, "still has a bundle of the old cluster")(nodes, err)
}
