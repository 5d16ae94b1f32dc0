package cluster

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// foundedOn returns a cluster with these hosts at the sites a to e, whose names a made-up name server resolves.
func foundedOn(t *testing.T, names string) *Cluster {
	known := map[string][]string{
		"a1": {"10.0.1.1"}, "b1": {"10.0.2.1"}, "c1": {"10.0.3.1"}, "d1": {"10.0.4.1", "2001:db8::4"}, "e1": {"10.0.5.1"},
		"alias-of-b1": {"10.0.2.1"}, "alias-of-d1": {"10.0.4.1"}, "also-d1": {"10.0.9.9", "2001:db8::4"},
		"new": {"10.0.9.1"}, "also-new": {"10.0.9.2", "10.0.9.1"}, "localhost": {"127.0.0.1", "::1"},
	}
	before := lookupHost
	t.Cleanup(func() { lookupHost = before })
	lookupHost = func(ctx context.Context, host string) ([]string, error) {
		if net.ParseIP(host) != nil {
			return []string{host}, nil
		} else if host == "silent" {
			<-ctx.Done()
		} else if found := known[host]; found != nil {
			return found, nil
		}
		return nil, errors.New("no such host")
	}
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}
	return must(Create(t.TempDir(), Plan{Layout: layout, Nodes: must(Place(layout, onePerSite(names), DefaultBasePort))}))
}

func onePerSite(names string) (hosts []Host) {
	for site, name := range strings.Fields(names) {
		hosts = append(hosts, Host{Site: protocol.Site(site), Name: name})
	}
	return hosts
}

func TestNewNodesOfTwoSitesDoNotShareAHostUnderTwoNames(t *testing.T) {
	c := foundedOn(t, "a1 b1 c1 d1 e1")
	nodes := must(c.Map().NewNodes(protocol.Shard, 1))
	if _, err := c.PlaceMore(c.Map(), nodes, onePerSite("a1 new c1 d1 e1"), 0); err != nil {
		t.Error(err)
	}
	if _, err := c.PlaceMore(c.Map(), nodes, onePerSite("a1 new also-new d1 e1"), 0); err == nil {
		t.Error("the sites b and c share a machine")
	}
}
