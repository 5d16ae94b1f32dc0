package restore_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func (s *story) succession() *pay {
	heir := money.KeyFromSeed(money.Seed{2})
	return s.sign(money.Payment{
		Format: money.Format3, Kind: money.Succession, Secret: money.NewSecret(),
		Inputs: []money.Coin{s.authority()}, Outputs: []money.Output{{KeyVersion: money.FirstKeyVersion, Owner: heir.Owner()}},
	}, 1, s.issuerKeys[0], s.issuerKeys[1], heir)
}

func TestNoBuildLeavesOutASuccessionThatWasSeenConfirmed(t *testing.T) {
	d, o := newDesk(t).base(), allDestroyed
	succession := d.succession()
	o.Claims = filepath.Join(d.dir, "claims")
	d.writeClaims(o.Claims, protocol.Provider, succession)
	wantError[restore.Built](t, "the former issuer could mint again")(d.afresh().Build(t.Context(), o, d.books(0)))
	o.Chosen = []money.ID{succession.id}
	books := d.books(0)
	books.Issuer = succession.output.Owner
	if built := must(d.afresh().Build(t.Context(), o, books)); len(built.Orders) != 1 {
		t.Errorf("the orders are %+v", built.Orders)
	}
}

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

// So a plan can count more coins than the cluster had, of the same value.
func TestAPaymentThatSettledUnansweredAfterTheLogsEndIsLeftOutWhole(t *testing.T) {
	s := newStory(t).audit()
	merge := s.transfer(1, s.coinAt(0), s.coinAt(1)).unanswered().admitted().prepared(1)
	r := s.restore()
	if r.wantUndone(merge); !r.coins[merge.Inputs[0]] || !r.coins[merge.Inputs[1]] || r.Coins != firstCoins+1 || !r.Span.Has(merge.Expiry) {
		t.Errorf("its payer lacks an input, or is not told that it is lost: %+v", r.Report)
	}
}
