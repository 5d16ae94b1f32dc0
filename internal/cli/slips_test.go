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

// Bug 585.
func TestABundleWhoseWritingWasKilledOnceCanBeUnpacked(t *testing.T) {
	f := newFounded(t)
	f.write("bundles/127.0.0.1/nodes/shard-0-a/.new-1", "half a credential")
	f.renew("shard-0-a")
	f.says("unpack --into host bundles/127.0.0.1", "has its new credential")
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
