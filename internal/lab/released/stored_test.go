package released

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	if os.Getenv(commandVariable) != "" {
		cli.Kestrel()
		os.Exit(0)
	}
	m.Run()
}

// unpack returns a directory with the cluster and wallets that bccdaaf2 stored.
func unpack(t *testing.T) string { return unpackArchive(t, "bccdaaf2.tar.gz") }

func unpackArchive(t *testing.T, name string) string {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // every unpacking has the same identities, and would meet the others' anchors
	dir := t.TempDir()
	if output, err := exec.Command("tar", "-xf", "testdata/"+name, "-C", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir
}

// start runs today's nodes on a directory, or on a new cluster if that is empty. Its context bounds the rest of the test.
func start(t *testing.T, dir string) (context.Context, *local.Cluster) {
	return startAt(t, dir, release.Newest)
}

// startAt founds the cluster at a level, unless dir has one already.
func startAt(t *testing.T, dir string, level release.Level) (context.Context, *local.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	t.Cleanup(func() {
		if t.Failed() {
			ends, _ := exec.Command("sh", "-c", `tail -n 25 "$0"/logs/*`, dir).CombinedOutput()
			t.Logf("%s", ends)
		}
	})
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 4}
	c, err := local.Start(ctx, local.Options{Dir: dir, Plan: cluster.Plan{Layout: layout, Level: level}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(c.Crashes()...); err != nil {
			t.Error(err)
		}
		c.Close()
	})
	return ctx, c
}

// startUnpacked does what an operator does with files that have been moved, and starts the nodes.
func startUnpacked(t *testing.T, dir string) (context.Context, *local.Cluster) {
	kestrel := todays(t, dir)
	config, err := cluster.Load(dir + "/" + cluster.FileName)
	if err != nil {
		t.Fatal(err)
	}
	// Unpacking has made every file a copy, in another place.
	for _, node := range config.NodesOf(protocol.Coordinator, protocol.Shard, protocol.Map) {
		kestrel.run("vouch", "--name", node.String(), "--current-and-only-copy")
	}
	kestrel.wallet("alice", "mirror", "alice.mirror")
	return start(t, dir)
}
