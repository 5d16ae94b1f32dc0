//go:build long || tooling

package restore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// later runs something by a clock that is ahead.
func (d *desk) later(by time.Duration, run func(context.Context)) {
	then := time.Now().Add(by)
	synctest.Test(d.T, func(t *testing.T) {
		time.Sleep(time.Until(then))
		run(t.Context())
	})
}

func TestARestoredClusterOpensWithNoLead(t *testing.T) {
	d := newDesk(t).base()
	first := must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	bundle, coordinatorA := d.fetch("bundle")[0].Bundle, protocol.Node{Role: protocol.Coordinator}
	data := storage.OpenReadOnly(bundle.DataDir(coordinatorA))
	defer data.Close()
	if r := must(directory.ReadFirst(data, coordinatorA, bundle.Genesis.Ledger(first.Build))); r.Opens != first.LogTime {
		t.Errorf("the time starts at %d, and the bundle says %d", first.LogTime, r.Opens)
	}
	again := allDestroyed
	again.FromBuild = first.Build
	d.later(10*time.Minute, func(ctx context.Context) {
		want := time.Now().Unix() + d.Cluster.Genesis.AdmissionWindowSeconds + 1
		if second := must(d.afresh().Plan(ctx, again)); second.LogTime != want || second.Opens != want {
			t.Errorf("a build from that build starts at %d and opens at %d, want %d", second.LogTime, second.Opens, want)
		}
	})
}

func TestOnlyABuildThatIsDatedAheadCanBeReplacedAfterItsFetch(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	instead, from, terms := allDestroyed, allDestroyed, d.books(0)
	d.later(30*24*time.Hour, func(ctx context.Context) {
		instead.InsteadOf = must(d.afresh().Build(ctx, allDestroyed, terms)).Build
		_, _, err := d.afresh().Fetch(ctx, d.delivery("ahead"))
		check(err)
	})
	from.FromBuild = instead.InsteadOf
	wantError[restore.Built](t, "restored already")(d.afresh().Build(ctx, allDestroyed, terms))
	wantError[restore.Built](t, "--instead-of")(d.afresh().Build(ctx, from, terms))
	wantError[restore.Built](t, "add --now")(d.afresh().Build(ctx, instead, terms))
	terms.Now = time.Now()
	second := must(d.afresh().Build(ctx, instead, terms))
	if all := d.fetch("bundle")[0].Bundle.Map().Topology.Restores; len(all) != 1 || time.Until(time.Unix(all[0].Time(), 0)) > time.Hour {
		t.Errorf("the restores are %+v", all)
	}
	wantError[restore.Built](t, "restored already")(d.afresh().Build(ctx, instead, terms))
	instead.InsteadOf = second.Build
	wantError[restore.Built](t, "may have settled")(d.afresh().Build(ctx, instead, terms))
}
