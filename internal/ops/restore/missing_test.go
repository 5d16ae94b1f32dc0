//go:build long || tooling

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

func TestAnOldOrShortFileOfClaimsDoesNotSpeakForItsProvider(t *testing.T) {
	d := newDesk(t).base()
	d.pass(10)
	d.ship()
	o, p := restore.Options{Claims: filepath.Join(d.dir, "claims"), StoppedBy: longAgo}, d.transfer(1, d.coinAt(0))
	check(os.Mkdir(o.Claims, 0o700))
	write := func(name string, period claims.Period) {
		file, credential := must(os.Create(filepath.Join(o.Claims, name))), must(d.Cluster.Credential(protocol.Provider, ""))
		defer file.Close()
		must(claims.Write(file, d.Cluster.Genesis.Network, period, credential.ClientConfig().Certificates[0], func(yield func(claims.Claim, error) bool) { yield(claims.Claim{Payment: p.raw}, nil) }))
	}
	want := func(lack string) {
		t.Helper()
		plan := must(d.Plan(t.Context(), o))
		if plan.Redone != 1 || slices.Contains(plan.Silent, "default") != (lack != "") || !strings.Contains(strings.Join(plan.Notes, " "), lack) {
			t.Errorf("want one payment redone and the note %q, got %d, the silent %v and the notes %q", lack, plan.Redone, plan.Silent, plan.Notes)
		}
	}
	now := time.Now().Unix()
	whole := claims.Period{Since: d.time - 3600, Written: now}
	write("first-wallet", whole)
	for lack, period := range map[string]claims.Period{
		"":               whole,
		"does not say":   {},
		"was written at": {Since: whole.Since, Written: now - 600},
		"begins only at": {Since: d.time, Written: now},
	} {
		write("second-wallet", period)
		want(lack)
	}

	// The nodes ran on after the backup had stopped, and after these files were written.
	write("second-wallet", whole)
	time.Sleep(time.Until(time.Unix(now+1, 0)))
	o.Records = filepath.Join(d.dir, "records")
	must(restore.Retire(d.Cluster, protocol.Node{Role: protocol.Validator}, "", o.Records, true))
	want("was written at")
}

// The books have a mint of 5 and a redeem of 5 that the logs lack, so their supply is the ledger's.
func TestALostMintHidesNoLostRedeem(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	claimed := allDestroyed
	claimed.Claims = filepath.Join(d.dir, "claims")
	d.writeClaims(claimed.Claims, protocol.Provider, d.redeem(5))
	books := d.books(0)
	books.Redeemed = ""
	wantError[restore.Built](t, "give all of --supply, --redeemed")(d.afresh().Build(ctx, claimed, books))

	d.redeem(7).settled()
	d.ship()
	books.Supply = "6393"
	wantError[restore.Built](t, "give all of --supply, --redeemed")(d.afresh().Build(ctx, allDestroyed, books))
	books.Redeemed = "12"
	wantError[restore.Built](t, "redeemed 7, and not 12")(d.afresh().Build(ctx, allDestroyed, books))
	must(d.afresh().Build(ctx, allDestroyed, d.books(7)))
}

func TestTheSupplyAloneShowsAFirstRedeemThatIsLostBesideAMint(t *testing.T) {
	d := newDesk(t).base()
	redeem, books := d.redeem(5), d.books(0) // which nobody claims, nor a mint of 5
	for _, books.Redeemed = range []money.JSONAmount{"", "5"} {
		if _, err := d.Build(t.Context(), allDestroyed, books); err == nil {
			t.Errorf("with --redeemed %q, the coins that %s redeemed are back", books.Redeemed, redeem.id)
		}
	}
}

func TestABuildNoticesASuccessionThatCameWhollyAfterTheBackup(t *testing.T) {
	d := newDesk(t).base()
	succession, books := d.succession(), d.books(0) // which nobody claims, and no surviving map expects
	for _, books.Issuer = range []money.Owner{{}, succession.output.Owner} {
		if _, err := d.Build(t.Context(), allDestroyed, books); err == nil {
			t.Errorf("with --issuer %s, the build lacks succession %s, so the former issuer can mint again", books.Issuer, succession.id)
		}
	}
}

func TestAClockThatIsBehindCostsABuildNoClaim(t *testing.T) {
	d, o := newDesk(t).base(), allDestroyed
	o.Claims, d.time = filepath.Join(d.dir, "claims"), time.Now().Add(time.Hour).Unix() // the true time at which the cluster stopped
	d.writeClaims(o.Claims, protocol.Provider, d.transfer(1, d.coinAt(0)))
	wantError[restore.Built](t, "this machine's clock")(d.Build(t.Context(), o, d.books(0)))
}
