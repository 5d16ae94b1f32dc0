//go:build long || tooling

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
)

// The only fetch would be spent on bundles from which no node can start (bug 568).
func TestNothingIsBuiltOrFetchedUnderARetiredAuthority(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	oldKeys := copyDir(d.Offline, filepath.Join(d.dir, "old"))
	d.replaceAuthority()
	stale := d.afresh()
	stale.Offline = oldKeys
	wantError[restore.Built](t, "use the latest copies")(stale.Build(ctx, allDestroyed, d.books(0)))
	name, _, err := d.afresh().Fetch(ctx, d.delivery("early"))
	wantError[string](t, "since it was built")(name, err)

	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	for _, n := range d.fetch("bundle") {
		must(n.Bundle.NodeCredential(n.Node))
		must(n.Bundle.ReadMap(n.Node))
	}
}

// Bug 569.
func TestAProviderThatCameAfterTheStoredMapCanClaimUnlessItIsRevoked(t *testing.T) {
	d := newDesk(t).base()
	o, credential := d.claimAs(d.issuing(), "new-bank", d.transfer(1, d.coinAt(0)))
	if plan, err := d.Plan(t.Context(), o); err != nil || plan.Redone != 1 {
		t.Errorf("the plan is %+v: %v", plan, err)
	}
	d.shipMap(credential.Serial)
	wantError[restore.Plan](t, "revoked")(d.Plan(t.Context(), o))
}

func TestThePlanNamesTheProvidersThatHaveSentNoClaims(t *testing.T) {
	d := newDesk(t).base()
	for provider, want := range map[string][]string{"new-bank": {cluster.DefaultName}, cluster.DefaultName: nil} {
		o, _ := d.claimAs(d.issuing(), provider, d.transfer(1, d.coinAt(0)))
		if got := must(d.Plan(t.Context(), o)).Silent; !slices.Equal(got, want) {
			t.Errorf("with the claims of %s, %v are silent", provider, got)
		}
	}
}

// Unpacking such a mixture would give a retired node its credential back (bug 710).
func TestNothingIsFetchedIntoABundleOfTheOldCluster(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	to, left := d.delivery(""), d.Cluster.BundleDir(d.Cluster.Endpoint(shardA).Host)
	to.Out = ""
	check(os.MkdirAll(filepath.Join(left, "nodes", shardA.String()), 0o700))
	check(os.WriteFile(filepath.Join(left, "nodes", shardA.String(), "credential.pem"), nil, 0o600))
	name, _, err := d.afresh().Fetch(ctx, to)
	wantError[string](t, "destroy that bundle")(name, err)

	check(os.RemoveAll(left))
	for _, again := range []bool{false, true} {
		_, nodes, err := d.afresh().Fetch(ctx, to)
		if err != nil || slices.ContainsFunc(nodes, func(n *restore.Fetched) bool { return n.Empty || n.Kept != again }) {
			t.Errorf("fetched %v: %v", nodes, err)
		}
	}
}
