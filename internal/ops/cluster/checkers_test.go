//go:build long || tooling

package cluster

import (
	"os"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

var withCheckers = protocol.Layout{Validators: 2, Checkers: 2, Coordinators: 1, Shards: 1}

func placeOn(t *testing.T, each string) map[protocol.Node]Endpoint {
	var hosts []Host
	for _, site := range DefaultRanking {
		more, err := ParseHosts(site + "=" + strings.ReplaceAll(each, "?", site))
		if err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, more...)
	}
	nodes, err := Place(withCheckers, KeepHostsForCheckers(hosts), DefaultBasePort)
	if err != nil {
		t.Fatal(err)
	}
	return nodes
}

func TestTrapD17ANewClusterKeepsItsCheckersFromItsValidators(t *testing.T) {
	for hosts, want := range map[string]string{
		"?1,?2":                             "a2",
		"?1/validator,?2/coordinator+shard": "a2",
		"?1/validator,?2":                   "a2",
		"?1/checker,?2,?3":                  "a1",
		"?1/coordinator+shard,?2/validator,?3/checker": "a3",
		"?1": "a1",
	} {
		nodes := placeOn(t, hosts)
		err := clustermap.CheckSites(nodes)
		if got := nodes[protocol.Node{Role: protocol.Checker, Group: 1}].Host; err != nil || got != want {
			t.Errorf("on %s a checker is at %s: %v", hosts, got, err)
		}
	}
}

// A program from before there were checkers refuses a cluster file that names one.
func TestNoCallersClusterFileNamesAChecker(t *testing.T) {
	for _, shaper := range []string{"", DelayLine} {
		c, err := Create(t.TempDir(), Plan{Layout: withCheckers, Nodes: placeOn(t, "?1,?2"), Shaper: shaper})
		if err != nil {
			t.Fatal(err)
		}
		if loaded, err := Load(c.Path()); err != nil || loaded.Layout().Checkers != 2 || !loaded.Map().Topology.Stamped {
			t.Errorf("a node that has lost its map knows of no checkers: %v", err)
		}
		bundle, _, err := c.WriteBundle("", t.TempDir(), "")
		if err != nil {
			t.Fatal(err)
		}
		if text, _ := os.ReadFile(bundle.Path()); !strings.Contains(string(text), "validator-0") || strings.Contains(string(text), "checker-0") {
			t.Errorf("a caller's file is\n%s", text)
		}
	}
}
