//go:build findings

package restore_test

import (
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/ops/store"
)

// Each of these shows a loss that docs/known-issues.md or docs/guarantees.md lists, and so fails.

func TestARestoreLosesNoPaymentOfASilentProvider(t *testing.T) {
	s := newStory(t).audit()
	p := s.transfer(1, s.coinAt(0)) // which was confirmed after the backup's end
	s.restore().wantStanding(p)
}

func TestAFalseClaimRevivesNoRejectedPayment(t *testing.T) {
	s := newStory(t).audit()
	coin := s.coinAt(0)
	s.transfer(1, coin)                     // which was confirmed after the backup's end, and which nobody claims
	second := s.transfer(1, coin).claimed() // which was then rejected
	s.restore().wantUndone(second)
}

func TestARetiredAuthorityAddsNothingToAStoreThatStoppedUnderIt(t *testing.T) {
	d := newDesk(t).base()
	d.replaceAuthority()
	d.transfer(1, d.coinAt(0)).settled()
	d.ship() // with the old credential
	if plan, err := d.Plan(t.Context(), allDestroyed); err == nil && plan.Redone > 0 {
		t.Error("the forged payment is redone")
	}
}

func TestASecondStoreWithASecondOfflineFoundsNoSecondLedger(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	other := d.afresh()
	other.Offline = copyDir(d.Offline, filepath.Join(d.dir, "offline"))
	other.Store.Store = must(store.Open(copyDir(filepath.Join(d.dir, "backup"), filepath.Join(d.dir, "second")), store.S3Options{}, false))
	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	d.fetch("bundle")
	if _, err := other.Build(ctx, allDestroyed, d.books(0)); err != nil {
		return
	}
	if _, _, err := other.Fetch(ctx, d.delivery("other")); err == nil {
		t.Error("two builds of one ledger have been fetched")
	}
}
