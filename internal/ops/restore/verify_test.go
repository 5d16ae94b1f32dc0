package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

func (d *desk) verify() (backup.Verified, error) {
	v, err := backup.Verify(d.Context(), d.Store, d.Cluster, d.Backup.Keys, 0, func(string) {})
	return v, errors.Join(append(v.Problems, err)...)
}

// Release 1bac1a95 wrote such a store while its backup stayed on an old map.
func TestAStoreThatLacksAShardWhichItsMapNeverHadDoesNotVerify(t *testing.T) {
	d := newDesk(t).base()
	must(d.verify())
	for _, entry := range d.script.Move(0, 0, uint16(layout.Shards)) {
		d.log(home, entry)
	}
	d.ship()
	wantError[backup.Verified](t, "no log of shard-2")(d.verify())
}

func TestARetiredAuthorityAddsNothingToAStoreThatHasLeftIt(t *testing.T) {
	d := newDesk(t).base()
	d.replaceAuthority()
	must(d.verify())
	d.Next.Runs = nil
	check(d.Store.PutRecord(t.Context(), must(d.issuing().Issue(protocol.Backup, "default")), d.Next))
	d.Next.Number++
	must(d.verify())

	d.transfer(1, d.coinAt(0)).settled()
	d.ship() // with the old credential
	wantError[backup.Verified](t, "under a retired authority")(d.verify())
	wantError[restore.Plan](t, "under a retired authority")(d.Plan(t.Context(), allDestroyed))
}

func TestVerifyNamesEveryDamagedObjectOfABuild(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	before := must(d.Store.Store.List(ctx, "objects"))
	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	must(d.verify())
	for _, name := range must(d.Store.Store.List(ctx, "objects")) {
		if slices.Contains(before, name) {
			continue
		}
		path := filepath.Join(d.dir, "backup", name)
		sound := must(os.ReadFile(path))
		check(os.WriteFile(path, append([]byte{0}, sound...), 0o600))
		wantError[backup.Verified](t, name)(d.verify())
		check(os.WriteFile(path, sound, 0o600))
	}
}
