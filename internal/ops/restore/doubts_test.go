//go:build long || tooling

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

// claimAt adds a provider's file, which was written at some time, and returns the options that name all such files.
func (d *desk) claimAt(provider string, written time.Time, payments ...*pay) restore.Options {
	o := allDestroyed
	o.Claims = filepath.Join(d.dir, "claims")
	check(os.MkdirAll(o.Claims, 0o700))
	file, credential := must(os.Create(filepath.Join(o.Claims, provider))), must(d.issuing().Issue(protocol.Provider, provider))
	defer file.Close()
	must(claims.Write(file, d.Cluster.Genesis.Network, claims.Period{Since: 1, Written: written.Unix()}, credential.ClientConfig().Certificates[0], func(yield func(claims.Claim, error) bool) {
		for _, p := range payments {
			yield(claims.Claim{Payment: p.raw}, nil)
		}
	}))
	return o
}

func TestABuildNoticesALostSuccession(t *testing.T) {
	d, ctx, heir := newDesk(t).base(), t.Context(), money.KeyFromSeed(money.Seed{2}).Owner()
	d.Cluster.Map().Topology.Issuer = heir // without which no coordinator admits it
	d.shipMap()
	succession, unsaid, byHeir, byFormer := d.succession(), d.books(0), d.books(0), d.books(0)
	unsaid.Issuer, byHeir.Issuer = money.Owner{}, heir
	wantError[restore.Built](t, "--redeemed and --issuer")(d.afresh().Build(ctx, allDestroyed, unsaid))
	wantError[restore.Built](t, "a succession is lost")(d.afresh().Build(ctx, allDestroyed, byHeir))
	must(d.afresh().Build(ctx, allDestroyed, byFormer))

	succession.settled()
	d.ship()
	if built := must(d.afresh().Build(ctx, allDestroyed, byHeir)); built.Issuer != heir {
		t.Errorf("the issuer is %s", built.Issuer)
	}
}

func TestOtherMachinesOutvoteTheClockOfABuild(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	for _, trueTime := range []time.Time{time.Now().Add(time.Hour), time.Now().AddDate(-1, 0, 0)} {
		d.claimAt("second", time.Now())
		o, terms := d.claimAt("first", trueTime), d.books(0)
		must(d.afresh().Build(ctx, o, terms))
		d.claimAt("second", trueTime)
		wantError[restore.Built](t, "the files were written by first at")(d.afresh().Build(ctx, o, terms))
		terms.Now = trueTime
		wantError[restore.Built](t, "set it right")(d.afresh().Build(ctx, o, terms))
		terms.Now = time.Now()
		must(d.afresh().Build(ctx, o, terms))
	}
}

func TestALaterClaimShowsThatAnotherFileWasWrittenTooSoon(t *testing.T) {
	d, backupEnded := newDesk(t).base(), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(backupEnded.Add(time.Hour)))
		d.time = time.Now().Unix()
		d.claimAt("default", backupEnded.Add(time.Minute))
		o := d.claimAt("other", time.Now(), d.transfer(1, d.coinAt(0)))
		o.StoppedBy = backupEnded // wrongly
		plan := must(d.Plan(t.Context(), o))
		if plan.Redone != 1 || !slices.Equal(plan.Silent, []string{"default"}) || !strings.Contains(plan.Notes[0], "was written at") {
			t.Errorf("%d are redone, %v are silent, and the notes are %q", plan.Redone, plan.Silent, plan.Notes)
		}
	})
}

func TestABackupsSlowClockDoesNotPutTheRestoredTimeAhead(t *testing.T) {
	const lag = 30 * time.Minute
	d, trueTime := newDesk(t).base(), time.Now()
	d.pass(1)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(trueTime.Add(-lag)))
		d.Next.SitesLead = lag
		d.Append(home, d.entries[home][d.shipped[home]].Data)
		check(d.Flush(t.Context()))
		// At first the desk's clock agrees with the backup's, so the sites were ahead.
		for _, wantLead := range []bool{true, false} {
			lead := time.Until(time.Unix(must(d.Plan(t.Context(), allDestroyed)).LogTime-d.Machines.Limits.WindowSeconds, 0))
			if lead > time.Minute != wantLead {
				t.Errorf("%s after the backup's end, the new time is %s more than a window ahead", time.Since(trueTime), lead)
			}
			time.Sleep(2 * lag)
		}
	})
}

// A record of 1bac1a95 does not say how far the sites' clocks were ahead of the backup's.
func TestAnEarlierBackupsSlowClockDoesNotPutTheRestoredTimeAhead(t *testing.T) {
	const lag = 30 * time.Minute
	d, trueTime := newDesk(t).base(), time.Now()
	d.pass(trueTime.Unix() - d.time)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(trueTime.Add(-lag)))
		d.Append(home, d.entries[home][d.shipped[home]].Data)
		check(d.Flush(t.Context()))
		time.Sleep(2 * lag)
		wantError[restore.Built](t, "give --backup-clock-behind")(d.Build(t.Context(), allDestroyed, d.books(0)))
		o := allDestroyed
		o.BackupBehind = new(3 * lag)
		wantError[restore.Plan](t, "correct one or the other")(d.Plan(t.Context(), o))
		for behind, want := range map[time.Duration]time.Duration{lag: 0, 0: lag} { // with 0, it was the cluster that was ahead
			o.BackupBehind = &behind
			if lead := time.Until(time.Unix(must(d.Plan(t.Context(), o)).LogTime-d.Machines.Limits.WindowSeconds, 0)); (lead - want).Abs() > time.Minute {
				t.Errorf("with a clock that was %s behind, the new time is %s more than a window ahead", behind, lead)
			}
		}
	})
}

// The backup's host restarted with a slow clock while three sites were away, and fetched the end of the logs from the other two.
func TestABackupThatHeardTwoSitesDoesNotVouchForItsClock(t *testing.T) {
	const lag = 30 * time.Minute
	d, trueTime := newDesk(t).base(), time.Now()
	d.pass(trueTime.Unix() - d.time)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(trueTime.Add(-lag)))
		d.Next.Identified = true // which makes it a record as 1952eb96 wrote it, too
		d.Append(home, d.entries[home][d.shipped[home]].Data)
		check(d.Flush(t.Context()))
		time.Sleep(2 * lag)
		o := allDestroyed
		wantError[restore.Built](t, "give --backup-clock-behind")(d.Build(t.Context(), o, d.books(0)))
		o.BackupBehind = new(lag)
		if lead := time.Until(time.Unix(must(d.Plan(t.Context(), o)).LogTime-d.Machines.Limits.WindowSeconds, 0)); lead.Abs() > time.Minute {
			t.Errorf("the new time is %s more than a window ahead", lead)
		}
	})
}
