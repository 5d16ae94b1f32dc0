//go:build long || tooling

package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestUnpackGivesAFetchedArchiveToItsCoordinator(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const user = 1234
	d := newDesk(t).base()
	must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	to := d.delivery("bundle")
	to.Archive = filepath.Join(d.dir, "archive")
	_, nodes, err := d.afresh().Fetch(t.Context(), to)
	check(err)
	folder := nodes[0].Bundle.ArchiveFolderIn(to.Archive, protocol.Node{Role: protocol.Coordinator})
	volume, owners := filepath.Join(folder, "volume"+storage.BlobSuffix), map[protocol.Role]cluster.Owner{protocol.Coordinator: {User: user, Group: user}}
	check(errors.Join(os.WriteFile(volume, nil, 0o600), must(cluster.OpenBundle(to.Out, filepath.Join(d.dir, "host"))).Install(owners)))
	for _, path := range []string{folder, volume} {
		if owner := storage.OwnerOf(must(os.Stat(path))); owner != user {
			t.Errorf("%s belongs to user %d", path, owner)
		}
	}
}

func TestAHostThatIsFetchedAfterARotationIsToldWhatWorks(t *testing.T) {
	d, ctx, again := newDesk(t).base(), t.Context(), allDestroyed
	again.FromBuild = must(d.afresh().Build(ctx, allDestroyed, d.books(0))).Build
	d.fetch("first")
	d.replaceAuthority()
	_, _, err := d.afresh().Fetch(ctx, d.delivery("late"))
	wantError[any](t, "--from-build "+again.FromBuild)(nil, err)
	must(d.afresh().Build(ctx, again, d.books(0)))
	d.fetch("second")
}

func TestABuildNamesACoordinatorThatItTakesIntoService(t *testing.T) {
	d := newDesk(t).base()
	m := d.Cluster.Map().Next()
	must(m.Add(must(d.Cluster.PlaceMore(m, must(m.NewNodes(protocol.Coordinator, 1)), nil, 0))))
	check(must(cluster.ReadOffline(d.Offline, d.Cluster)).SignFirst(d.Cluster, m))
	d.Next.Setup.Map, d.Next.Setup.MapVersion = must(d.Store.PutObject(t.Context(), d.Next.Number, cluster.EncodeCopy(m))), m.Version
	d.ship()
	built := must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	_, added := built.Nodes[protocol.Node{Role: protocol.Coordinator, Group: 1}]
	if added != strings.Contains(strings.Join(built.Notes, " "), "coordinator-1 was being added") {
		t.Errorf("coordinator-1 is in service: %t; the notes are %q", added, built.Notes)
	}
}
