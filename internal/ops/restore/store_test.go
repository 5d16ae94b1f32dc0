//go:build long || tooling

package restore_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

// buildFromAnOlderBase makes a build that shares sealed outcomes with a base which is not the newest.
func buildFromAnOlderBase(t *testing.T) (d *desk, prune func()) {
	d, o := newDesk(t), allDestroyed
	d.transfer(1, d.coinAt(0)).settled()
	d.pass(200)
	o.Base = d.base().Next.Base.Number
	d.Next.Base = backup.BaseRef{Number: d.Next.Number, Sum: must(d.Store.PutObject(t.Context(), d.Next.Number, must(json.Marshal(backup.Base{Previous: d.Next.Base})))).Sum}
	d.ship()
	must(d.afresh().Build(t.Context(), o, d.books(0)))
	credential := must(must(pki.LoadAuthority(d.Cluster.AuthorityPath())).Issue(protocol.Backup, "test"))
	return d, func() {
		if must(backup.Prune(t.Context(), d.Store, credential, time.Now())).Removed == 0 {
			t.Fatal("nothing was pruned")
		}
	}
}

func TestPruningSparesWhatABuildUses(t *testing.T) {
	d, prune := buildFromAnOlderBase(t)
	prune()
	if _, _, err := d.afresh().Fetch(t.Context(), d.delivery("bundle")); err != nil {
		t.Error(err)
	}
}

func TestABuildThatWasPrunedBeforeItWasListedIsNotFetched(t *testing.T) {
	const name = "builds/000001.json"
	d, prune := buildFromAnOlderBase(t)
	listing := must(d.Store.Store.Get(t.Context(), name))
	check(d.Store.Store.Delete(t.Context(), name))
	prune()
	check(d.Store.Store.Put(t.Context(), name, listing))
	_, nodes, err := d.afresh().Fetch(t.Context(), d.delivery("bundle"))
	wantError[[]*restore.Fetched](t, "build again")(nodes, err)
}

func TestThePlanCallsARemovedShardsLogCompleteOnlyIfTheBackupHadItAll(t *testing.T) {
	for _, gap := range []string{"", "shard-1 was removed before its log had been copied"} {
		t.Run(gap, func(t *testing.T) {
			d := newDesk(t).base()
			log := d.Next.Logs[shardGroup(1)]
			log.Ended = true
			d.Next.Logs[shardGroup(1)], d.Next.Gap, d.Next.CurrentAt = log, gap, time.Now()
			d.ship()
			plan := must(d.Plan(t.Context(), allDestroyed))
			if whole := gap == ""; plan.Logs[1].Complete || plan.Logs[2].Complete != whole || plan.CurrentAt.IsZero() == whole || (len(plan.Notes) == 0) != whole {
				t.Errorf("the plan is %+v", plan)
			}
		})
	}
}

func TestThePlanNamesAShardOfWhichTheStoreHasNothing(t *testing.T) {
	d := newDesk(t).base()
	m := d.Cluster.Map().Next()
	m.NextShard++
	check(must(cluster.ReadOffline(d.Offline, d.Cluster)).SignFirst(d.Cluster, m))
	d.Next.Setup.Map, d.Next.CurrentAt = must(d.Store.PutObject(t.Context(), d.Next.Number, cluster.EncodeCopy(m))), time.Now()
	d.ship()
	plan := must(d.Plan(t.Context(), allDestroyed))
	if !plan.CurrentAt.IsZero() || !slices.Contains(plan.Logs, restore.LogPlan{Group: shardGroup(2), Stored: 1}) || len(plan.Notes) != 1 {
		t.Errorf("the plan is %+v", plan)
	}
}
