//go:build long || tooling

package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// Bug 583.
func TestAFirstBundleIsNotUnpackedOverANodeThatHasLostItsCredential(t *testing.T) {
	for node, written := range map[string]string{"validator-0-a": "map.json", "shard-0-a": "data/manifest", "map-0-a": "founder-b"} {
		t.Run(node, func(t *testing.T) {
			f, home := newFounded(t), filepath.Join("host/nodes", node)
			f.check(os.Remove(filepath.Join(home, "credential.pem")))
			f.write(filepath.Join(home, written), "what the node wrote")
			f.changesNothing("unpack --into host first", "kestrel credential renew "+node)
			f.renew(node)
			if f.says("unpack --into host bundles/127.0.0.1", "Unpacked"); f.files(home)["credential.pem"] == "" {
				t.Error("the advice gave it no credential")
			}
		})
	}
}

// Bug 584.
func TestUnpackRefusesTheWrongHostAndTheWrongDirection(t *testing.T) {
	t.Run("host", func(t *testing.T) {
		newFounded(t).changesNothing("unpack --into host bundles/127.0.0.2", "is for 127.0.0.2, but host has the nodes of 127.0.0.1")
	})
	t.Run("direction", func(t *testing.T) {
		f := newFounded(t)
		f.renew("validator-0-a")
		f.changesNothing("unpack host --into bundles/127.0.0.1", "name the bundle first")
	})
	t.Run("cut short", func(t *testing.T) {
		f := newFounded(t)
		f.check(os.Truncate("first/cluster.toml", 100))
		f.changesNothing("unpack --into host first", "first/cluster.toml")
	})
}

// Bug 587.
func TestOnlyTheRightOfflineDirectoryIsUsed(t *testing.T) {
	t.Run("mistyped", func(t *testing.T) {
		f := newFounded(t)
		f.changesNothing("authority replace --offline ofline "+string(f.trust.Issuing()), "no directory ofline")
	})
	t.Run("old copy", func(t *testing.T) {
		f := newFounded(t)
		for path, text := range f.files("offline") {
			f.write(filepath.Join("safe", path), text)
		}
		f.says("authority replace "+string(f.trust.Issuing()), "is replaced")
		c, err := cluster.Load("cluster.toml")
		f.check(err)
		if _, err := cluster.ReadOffline("safe", c); err == nil || !strings.Contains(err.Error(), "latest copies") {
			t.Errorf("of a retired authority's key we learn %v", err)
		}
	})
}
