//go:build long || tooling

package cluster

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func unpack(from, dir string) error {
	u, err := OpenBundle(from, dir)
	if err != nil {
		return err
	}
	owners := map[protocol.Role]Owner{}
	for _, role := range protocol.NodeRoles {
		owners[role] = Owner{-1, -1}
	}
	return u.Install(owners)
}

func wantUnpackRefused(t *testing.T, from, dir, words string) {
	t.Helper()
	if err := unpack(from, dir); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("the error is %v, want %q", err, words)
	}
}

func TestAnEmptyHostRefusesAnothersFirstBundle(t *testing.T) {
	c := foundedOn(t, "a1 b1 c1 d1 e1")
	must(c.SplitIntoBundles())
	defer func(before func() ([]net.Addr, error)) { interfaceAddrs = before }(interfaceAddrs)
	own := &net.IPNet{IP: net.ParseIP("10.0.2.1")}
	interfaceAddrs = func() ([]net.Addr, error) { return []net.Addr{own}, nil }
	wantUnpackRefused(t, c.BundleDir("a1"), t.TempDir(), "this machine is b1")
	must(0, unpack(c.BundleDir("b1"), t.TempDir()))
	own.IP = net.ParseIP("192.168.0.1") // behind address translation
	must(0, unpack(c.BundleDir("a1"), t.TempDir()))
}

func TestAKeptRenewalPutsNoCertificateBack(t *testing.T) {
	c, host, kept := foundedOn(t, "a1 b1 c1 d1 e1"), t.TempDir(), filepath.Join(t.TempDir(), "kept")
	must(c.SplitIntoBundles())
	bundle := c.BundleDir("a1")
	must(0, unpack(bundle, host))
	for version := range uint64(2) {
		must(0, os.RemoveAll(kept))
		must(0, os.Rename(bundle, kept))
		d := Delivery{Cluster: c, Trust: must(c.Trust())}
		must(0, d.Renew(shardA, must(pki.LoadAuthority(c.AuthorityPath())).Renewing(pki.RenewalAt(version, time.Now()))))
		must(0, unpack(bundle, host))
	}
	wantUnpackRefused(t, kept, host, "has been renewed since")
}

func TestAKeptBundleOfAJobPutsNoClusterFileBack(t *testing.T) {
	c, from, host := foundedOn(t, "a1 b1 c1 d1 e1"), t.TempDir(), t.TempDir()
	begun := c.Map().Next()
	to := begun.Nodes[shardA]
	to.Host, to.Generation = "new", begun.Version
	begun.Jobs = []*clustermap.Job{{Number: begun.Version, Nodes: []protocol.Node{shardA}, Step: clustermap.Copying, To: map[protocol.Node]Endpoint{shardA: to}}}
	must(0, must(ReadOffline(c.OfflineDir(), c)).SignFirst(c, begun))
	c.Adopt(begun)
	_, _, err := c.WriteBundle(to.Host, from, c.OfflineDir())
	must(0, err)
	must(0, unpack(from, host))
	must(0, unpack(from, host))
	file := filepath.Join(host, FileName)
	must(0, os.WriteFile(file, append(must(os.ReadFile(file)), "# the operator's change\n"...), 0o644))
	wantUnpackRefused(t, from, host, "would replace this host's cluster.toml")
}
