package cli

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A founded is the working directory after `kestrel init`, with the bundle of site a unpacked into host/, and a copy of that kept in first/.
type founded struct {
	*testing.T
	trust pki.Trust
}

func newFounded(t *testing.T) founded {
	t.Chdir(t.TempDir())
	f := founded{T: t}
	f.write("hosts", "a=127.0.0.1\nb=127.0.0.2\nc=127.0.0.3\nd=127.0.0.4\ne=127.0.0.5")
	f.says("init --hosts hosts --trial-issuer-keys 3 --shards 1 --coordinators 1 --validators 1 --checkers 1 --dir ours", "Founded")
	t.Chdir("ours")
	for path, text := range f.files("bundles/127.0.0.1") {
		f.write(filepath.Join("first", path), text)
	}
	f.says("unpack --into host bundles/127.0.0.1", "is new")
	var err error
	f.trust, err = pki.LoadTrust("ca.pem")
	f.check(err)
	return f
}

func (f founded) check(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f founded) write(path, text string) {
	f.check(os.MkdirAll(filepath.Dir(path), 0o700))
	f.check(os.WriteFile(path, []byte(text), 0o600))
}

func (f founded) files(dir string) map[string]string {
	files := map[string]string{}
	f.check(fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		if text, notAFile := os.ReadFile(filepath.Join(dir, path)); notAFile == nil {
			files[path] = string(text)
		}
		return err
	}))
	return files
}

func (f founded) says(line, want string) {
	f.Helper()
	var said bytes.Buffer
	root := Root()
	root.SetOut(&said)
	root.SetErr(&said)
	root.SetArgs(strings.Fields(line))
	if root.Execute(); !strings.Contains(said.String(), want) {
		f.Fatalf("kestrel %s says %s, and not %q", line, &said, want)
	}
}

func (f founded) changesNothing(line, reason string) {
	f.Helper()
	before := f.files(".")
	if f.says(line, reason); !maps.Equal(f.files("."), before) {
		f.Fatalf("kestrel %s has changed some file", line)
	}
}

// renew writes a bundle that has only a new credential for one node of site a.
func (f founded) renew(name string) {
	c, err := cluster.Load("cluster.toml")
	f.check(err)
	authority, err := cluster.IssuingAuthority("offline", f.trust)
	f.check(err)
	node, err := protocol.ParseNode(name)
	f.check(err)
	f.check((&cluster.Delivery{Cluster: c, Trust: f.trust}).Renew(node, authority))
}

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

func TestAnUnpackingThatWasKilledIsFinished(t *testing.T) {
	f, home := newFounded(t), "host/nodes/shard-0-a/"
	f.write(home+"data/.new-1", "half a file")
	f.check(os.Mkdir(home+"data/lost+found", 0o700))
	whole := f.files("host")
	f.check(os.Remove(home + "credential.pem"))
	f.check(os.Remove(home + "data/" + cluster.FoundingMarker))
	if f.says("unpack --into host first", "shard-0-a            is new"); !maps.Equal(f.files("host"), whole) {
		t.Error("the host lacks some file")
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

// Bug 585.
func TestABundleWhoseWritingWasKilledOnceCanBeUnpacked(t *testing.T) {
	f := newFounded(t)
	f.write("bundles/127.0.0.1/nodes/shard-0-a/.new-1", "half a credential")
	f.renew("shard-0-a")
	f.says("unpack --into host bundles/127.0.0.1", "has its new credential")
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

// Bug 588.
func TestAStolenAuthorityIsNotReplacedByAKeyThatLayBesideIt(t *testing.T) {
	f := newFounded(t)
	stolen, err := f.trust.Successor(pki.DefaultLifetime)
	f.check(err)
	f.check(stolen.Save("offline/authority-next.pem"))
	f.says("authority replace "+string(f.trust.Issuing()), "is replaced")
	if trust, err := pki.LoadTrust("ca.pem"); err != nil || trust.Issuing() == stolen.ID() {
		t.Errorf("the thief's key issues, or else: %v", err)
	}
}
