package restore_test

import (
	"path/filepath"
	"testing"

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

// So a plan can count more coins than the cluster had, of the same value.
func TestAPaymentThatSettledUnansweredAfterTheLogsEndIsLeftOutWhole(t *testing.T) {
	s := newStory(t).audit()
	merge := s.transfer(1, s.coinAt(0), s.coinAt(1)).unanswered().admitted().prepared(1)
	r := s.restore()
	if r.wantUndone(merge); !r.coins[merge.Inputs[0]] || !r.coins[merge.Inputs[1]] || r.Coins != firstCoins+1 || !r.Span.Has(merge.Expiry) {
		t.Errorf("its payer lacks an input, or is not told that it is lost: %+v", r.Report)
	}
}
