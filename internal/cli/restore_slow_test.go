//go:build long || tooling

package cli_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
)

// The store, the records and the claims are all signed under the authority that is then replaced.
func TestTheRestoresCommandsWorkAfterARotationOfTheAuthority(t *testing.T) {
	dir, ctx, layout := t.TempDir(), t.Context(), protocol.Layout{Validators: 1, Checkers: 1, Coordinators: 1, Shards: 1, PartBits: 2}
	b, err := drill.NewBackup(ctx, dir, layout, 0)
	if err != nil {
		t.Fatal(err)
	}
	b.PutBase(ctx, func(to storage.FS, group backup.Group, _ protocol.Site) (storage.Checkpoint, error) {
		return drill.FirstCheckpoint(to, layout, group, slices.Values([]protocol.Hash{protocol.Hash(b.Cluster.Genesis.AuthorityHash)}))
	})
	b.Append(backup.Group{Role: protocol.Coordinator}, (&coordinator.Script{Audit: 1}).Entry(1, nil, nil))
	b.Append(backup.Group{Role: protocol.Shard}, shard.EntryOf(0, &protocol.Orders{Audit: protocol.Marker{Number: 1}}))
	b.Flush(ctx)
	os.Mkdir(filepath.Join(dir, "unmounted"), 0o700)
	old := b.Store.Trust.Issuing()
	for _, step := range [][2]string{
		{"restore retire --out DIR/records", "give --for-good"},
		{"restore retire --out DIR/records --for-good --name shard-7-a", "no such node"},
		{"restore retire --out DIR/records --for-good --name d,e", "give --lost-disks"},
		{"restore retire --out DIR/records --for-good --name d,e --lost-disks", "Carry the 10 records"},
		{"wallet claims --journal DIR --since 48h --out DIR/claims", "Wrote 0 claims"},
		{"wallet claims --journal DIR --since 48h --out DIR/claims", "choose another name"},
		{"wallet claims --journal DIR --since yesterday --out DIR/more", "neither a time"},
		{"wallet claims --journal DIR/unmounted --since 48h --out DIR/more", "is mounted"},
		{"restore plan --from DIR/backup --claims DIR/more", "does not say which time"},
		{"authority replace " + string(old), "replaced"},
		{"restore fetch --from DIR/backup --anchors memory", "no such build"},
		{"restore plan --from DIR/backup --retired DIR/records --claims DIR/claims", "shard-0, at sites a, b, c"},
		{"restore build --from DIR/backup --retired DIR/records --destroyed f --supply 0", "neither a site"},
		{"restore build --from DIR/backup --retired DIR/records --destroyed A --claims DIR/claims --supply 0", "give all of --supply, --redeemed and --issuer"},
		{"restore build --from DIR/backup --retired DIR/records --destroyed A --claims DIR/claims --supply 0 --redeemed 0 --issuer " + b.Cluster.Genesis.Issuer().String(), "This is build"},
		{"restore fetch --from DIR/backup", "give --anchors"},
		{"restore fetch --from DIR/backup --anchors memory --host elsewhere", "no node on a host"},
		{"restore fetch --from DIR/backup --anchors memory --out DIR/bundle", "Fetched build"},
	} {
		root, said := cli.Root(), new(bytes.Buffer)
		root.SetOut(said)
		ctx, interrupt := context.WithCancel(ctx)
		defer interrupt()
		root.SetErr(impatient{said, interrupt})
		root.SilenceUsage = true
		args := strings.Fields(step[0])
		for i := range args {
			args[i] = strings.Replace(args[i], "DIR", dir, 1)
		}
		root.SetArgs(append(args, "--cluster", b.Cluster.Path()))
		if root.ExecuteContext(ctx); !strings.Contains(said.String(), step[1]) {
			t.Fatalf("kestrel %s says %s, want %q", step[0], said, step[1])
		}
	}
	bundle, err := cluster.Load(filepath.Join(dir, "bundle", cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range bundle.AllNodes() {
		_, credentialErr := bundle.NodeCredential(node)
		_, mapErr := bundle.ReadMap(node)
		if trust, _ := bundle.Trust(); credentialErr != nil || mapErr != nil || slices.Contains(trust.Active(), old) {
			t.Errorf("%s cannot start under the new authority alone: %v, %v", node, credentialErr, mapErr)
		}
	}
}
