//go:build long || tooling

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/backup"
)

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
