//go:build long || tooling

package restore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

func TestABuildWhoseClockWasAheadIsNotFetched(t *testing.T) {
	d := newDesk(t).base()
	inAYear := time.Now().AddDate(1, 0, 0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(inAYear))
		must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	})
	name, _, err := d.afresh().Fetch(t.Context(), d.delivery("early"))
	if wantError[string](t, "build again")(name, err); err != nil {
		must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
		d.fetch("bundle")
	}
}

func TestThePlanNamesARevokedProviderThatHasSentNoClaims(t *testing.T) {
	d := newDesk(t).base()
	d.Cluster.Map().Providers["default"] = clustermap.Provider{}
	d.shipMap(must(d.Cluster.Credential(protocol.Provider, "")).Serial)
	if plan := must(d.Plan(t.Context(), allDestroyed)); len(plan.Silent) != 1 || len(plan.Notes) != 1 {
		t.Errorf("%v are silent, and the notes are %q", plan.Silent, plan.Notes)
	}
	o, _ := d.claimAs(d.issuing(), "default", d.transfer(1, d.coinAt(0)))
	if plan := must(d.Plan(t.Context(), o)); len(plan.Silent) != 0 || plan.Redone != 1 {
		t.Errorf("with claims under a new credential, the plan is %+v", plan)
	}
}
