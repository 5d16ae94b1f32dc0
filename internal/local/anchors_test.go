//go:build long || tooling

package local_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/replica/storage"
)

// An empty disk does not count among five, so this needs the other sites' anchors.
func TestAStoppedClusterCarriesOnWithoutOneDiskOrAfterAReboot(t *testing.T) {
	options := local.Options{Dir: t.TempDir()}
	for _, stop := range []func(*local.Cluster) error{
		func(c *local.Cluster) error { c.Close(); return os.RemoveAll(c.Config.DataDir(shardE)) },
		func(c *local.Cluster) error { defer c.Close(); return c.CutPower(c.EveryNode()...) },
		func(*local.Cluster) error { return nil },
	} {
		c, err := start(t, options)
		if err == nil {
			err = stop(c)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoAnchorOutlivesItsCluster(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	home := storage.MemoryAnchors()
	want := func(pattern string, count int, when string) {
		t.Helper()
		if found, _ := filepath.Glob(filepath.Join(home, pattern)); len(found) != count {
			t.Errorf("%s, there are %v; want %d", when, found, count)
		}
	}
	// A program was killed, and its cluster has since been removed.
	for _, err := range []error{
		os.Mkdir(home, 0o700), os.Symlink("/removed/cluster.toml", filepath.Join(home, "gone-local")), os.WriteFile(filepath.Join(home, "gone-anchor"), nil, 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	c, err := start(t, local.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	want("gone-*", 0, "after the next start")
	want("*-boot-*", 15, "while it runs")
	if err := c.CutPower(c.At(4)...); err != nil {
		t.Fatal(err)
	}
	want("*-boot-*", 12, "after a power cut at one site")
	c.Close()
	want("*", 0, "once it has stopped")
}
