//go:build long || tooling

package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
)

func TestABundleAddsCoinKeysAndNeverReplacesOne(t *testing.T) {
	want := func(words string, err error) {
		if t.Helper(); (err == nil) != (words == "") || !strings.Contains(fmt.Sprint(err), words) {
			t.Fatalf("got %v, want %q", err, words)
		}
	}
	layout, node := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, protocol.Node{Role: protocol.Validator}
	var hosts []Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, Host{Site: site, Name: "127.0.0.1"})
	}
	nodes, err := Place(layout, hosts, 7000)
	want("", err)
	host, err := Create(t.TempDir(), Plan{Layout: layout, Nodes: nodes})
	want("", err)
	trust, err := host.Trust()
	want("", err)
	newDesk := func() *Cluster {
		desk := host.At(t.TempDir())
		want("", os.CopyFS(desk.OfflineDir(), os.DirFS(host.OfflineDir())))
		want("", os.Chmod(filepath.Join(desk.OfflineDir(), coinKeyName), 0o600))
		return desk
	}
	deliver := func(keys *coinkey.Keys, to string) error {
		d := Delivery{Cluster: newDesk(), Trust: trust}
		want("", d.SendCoinKeys(node, keys))
		killed := filepath.Join(d.Bundles[0], "nodes", NodeDir(node, 0), unfinishedPrefix+"1") // what an earlier run was writing
		want("", os.WriteFile(killed, nil, 0o600))
		u, err := OpenBundle(d.Bundles[0], to)
		if err != nil {
			return err
		}
		return u.Install(nil)
	}

	desk, second, stale := newDesk(), newDesk(), newDesk()
	old, err := desk.OfflineCoinKeys(desk.OfflineDir())
	want("", err)
	_, _, err = desk.AddCoinKey(desk.OfflineDir(), 2)
	want("the next is 1", err)
	keys, made, err := desk.AddCoinKey(desk.OfflineDir(), 1)
	want("", err)
	if again, madeAgain, _ := desk.AddCoinKey(desk.OfflineDir(), 1); !made || madeAgain || !keys.Covers(again) {
		t.Error("a repeat made another key")
	}
	rival, _, err := second.AddCoinKey(second.OfflineDir(), 1)
	want("", err)

	want("take it to that node's host", deliver(keys, t.TempDir()))
	want("", deliver(keys, host.Dir()))
	want("two copies of offline/", deliver(rival, host.Dir()))
	want("", deliver(old, host.Dir()))
	held, err := host.CoinKeys(node)
	if want("", err); !held.Covers(keys) || held.Latest() != 0 {
		t.Fatalf("the node has %v, and uses version %d", held.Later(), held.Latest())
	}
	next := host.Map().Next()
	next.Topology.CoinKeys = keys.Later()
	if host.Adopt(next); held.Latest() != 1 {
		t.Error("it does not follow the map")
	}
	for _, other := range []*Cluster{second, stale} {
		_, _, err = host.AddCoinKey(other.OfflineDir(), 1)
		want("lacks the key that the cluster uses as version 1", err)
	}
}
