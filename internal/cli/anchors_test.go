package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const initSmall = "init --dir . --validators 1 --coordinators 1 --shards 1 --site a=a1 --site b=b1 --site c=c1 --site d=d1 --site e=e1 "

// wantComplaint runs a command, which must fail with some words, or succeed if there are none.
func wantComplaint(t *testing.T, line, complaint string) {
	t.Helper()
	if err := execute(t.Context(), "", io.Discard, strings.Fields(line)...); (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
		t.Fatalf("kestrel %s: got %v, want %q", line, err, complaint)
	}
}

func loadHere(t *testing.T) *cluster.Cluster {
	t.Helper()
	c, err := cluster.Load(cluster.FileName)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func wantPlaces(t *testing.T, want string) {
	t.Helper()
	c, places := loadHere(t), []string{}
	for _, shard := range c.NodesOf(protocol.Shard) {
		place, err := c.AnchorPlace(shard)
		if err != nil {
			t.Fatal(err)
		}
		places = append(places, string(place))
	}
	if got := strings.Join(places, " "); got != want {
		t.Errorf("the places are %s, want %s", got, want)
	}
}

func writeText(t *testing.T, path, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestInitMakesAProductionClusterChooseItsAnchors(t *testing.T) {
	t.Chdir(t.TempDir())
	production := initSmall + "--retention 90d --issuer-threshold 1 --issuer-key " + money.GenerateKey().Public().String()
	wantComplaint(t, production, "no snapshot or clone includes")
	wantComplaint(t, production+" --anchors a=data", "every site")
	wantComplaint(t, production+" --anchors memroy", "absolute path")
	wantComplaint(t, production+" --anchors f=data", "site")
	wantComplaint(t, production+" --anchors data --anchors memory", "SITE=PLACE")
	wantComplaint(t, production+" --anchors b=data --anchors /mnt/x=y/ --anchors e=Memory", "")
	wantPlaces(t, "/mnt/x=y data /mnt/x=y /mnt/x=y memory")
	if text, _ := os.ReadFile(cluster.FileName); strings.Contains(string(text), "anchor") {
		t.Error("the cluster file, which older callers read strictly, speaks of anchors")
	}

	t.Chdir(t.TempDir())
	wantComplaint(t, initSmall+"--trial-issuer-keys 2", "")
	wantPlaces(t, "memory memory memory memory memory")
}

func TestTrap23AUnitKeepsItsAnchorsAndWaitsForItsDisks(t *testing.T) {
	t.Chdir(t.TempDir())
	wantComplaint(t, initSmall+"--trial-issuer-keys 2 --systemd --anchors /mnt/100%", "")
	unit, _ := os.ReadFile("systemd/a1/kestrel-shard-0-a.service")
	for _, line := range []string{
		"RuntimeDirectory=kestrel", "RuntimeDirectoryPreserve=yes",
		`RequiresMountsFor="/var/lib/kestrel/nodes/shard-0-a/data" "/mnt/100%%"`,
		`ReadWritePaths="/var/lib/kestrel/nodes/shard-0-a" "-/mnt/100%%"`,
	} {
		if !strings.Contains(string(unit), "\n"+line+"\n") {
			t.Errorf("the unit lacks %s:\n%s", line, unit)
		}
	}
	// Systemd would give the replicas' directory to the validator's user.
	if unit, err := os.ReadFile("systemd/a1/kestrel-validator-0-a.service"); err != nil || strings.Contains(string(unit), "RuntimeDirectory") || strings.Contains(string(unit), "/mnt") {
		t.Errorf("got %v, and the validator's unit:\n%s", err, unit)
	}
}

func TestAReplicaRefusesAPlaceThatCouldGoBackWithItsData(t *testing.T) {
	t.Chdir(t.TempDir())
	beside, missing := t.TempDir(), filepath.Join(t.TempDir(), "unmounted")
	if err := os.Chmod(beside, 0o700); err != nil {
		t.Fatal(err)
	}
	wantComplaint(t, initSmall+"--trial-issuer-keys 2 --anchors a="+beside+" --anchors b="+missing+" --anchors c=data", "")
	writeText(t, "nodes/shard-0-d/anchors.toml", "\ufeffplace = ' data '\r\n")
	writeText(t, "nodes/shard-0-e/anchors.toml", "")
	c := loadHere(t)
	for site, complaint := range []string{"same device", "mount its device", "", "", "kestrel anchors"} {
		shard := protocol.Node{Role: protocol.Shard, Site: protocol.Site(site)}
		dir, _, err := node.OpenDir(c, shard, c.DataDir(shard))
		if (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v, want %q", shard, err, complaint)
		} else if err == nil && (dir.DurableAnchors == "" || dir.Close() != nil) {
			t.Errorf("%s has no durable anchors", shard)
		}
	}
	if _, err := os.Stat(missing); err == nil {
		t.Error("the missing directory was made")
	}
}

func TestASiteThatChangesItsPlaceLeavesNoAnchorInTheOld(t *testing.T) {
	t.Chdir(t.TempDir())
	wantComplaint(t, initSmall+"--trial-issuer-keys 2 --anchors data", "")
	c := loadHere(t)
	anchorOf := func(n protocol.Node) string {
		return filepath.Join(c.DurableAnchors(n, cluster.AnchorsWithData), c.OwnAnchorPrefix(n)+"identity")
	}
	shards := c.NodesOf(protocol.Shard)
	for _, shard := range shards {
		writeText(t, anchorOf(shard), "")
	}

	release, err := runAsFirstFree(c, shards[1], []uint64{0})
	if err != nil {
		t.Fatal(err)
	}
	wantComplaint(t, "anchors memory", "shard-0-b is running")
	release()
	wantComplaint(t, "anchors /no/such/directory", "mount its device")
	wantComplaint(t, "anchors memory --site f", "no such replica")
	wantPlaces(t, "data data data data data")

	wantComplaint(t, "anchors memory --site b", "")
	wantPlaces(t, "data memory data data data") // although the bundle's file is still there
	for _, shard := range shards {
		if _, err := os.Stat(anchorOf(shard)); (err != nil) != (shard.Site == 1) {
			t.Errorf("the old anchor of %s: %v", shard, err)
		}
	}
}

func TestASiteThatLeavesAnUnmountedDeviceIsToldOfItsOldAnchors(t *testing.T) {
	t.Chdir(t.TempDir())
	wantComplaint(t, initSmall+"--trial-issuer-keys 2 --anchors "+t.TempDir(), "")
	root, told := Root(), new(strings.Builder)
	root.SetArgs([]string{"anchors", "memory", "--site", "b"})
	root.SetOut(io.Discard)
	root.SetErr(told)
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(told.String(), "old anchor of shard-0-b could not be removed") {
		t.Errorf("got %v, and %q", err, told)
	}
}
