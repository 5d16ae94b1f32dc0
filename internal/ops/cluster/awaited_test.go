package cluster

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAHostTakesItsBundleThoughItLacksTheNodesThatJobsAwait(t *testing.T) {
	plan := Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, Nodes: map[protocol.Node]Endpoint{}}
	for i, n := range FirstNodes(plan.Layout) {
		at := Endpoint{Host: "127.0.0.1", PeerPort: 3*i + 1, AdminPort: 3*i + 2}
		if n.Role == protocol.Validator {
			at.APIPort = 3*i + 3
		}
		plan.Nodes[n] = at
	}
	c, err := Create(t.TempDir(), plan)
	if err != nil {
		t.Fatal(err)
	}
	m, moved, added := c.Map().Next(), protocol.Node{Role: protocol.Shard}, protocol.Node{Role: protocol.Shard, Group: 1}
	at := Endpoint{Host: "127.0.0.1", PeerPort: 1000, AdminPort: 1001, Generation: m.Version}
	m.Nodes[added], m.Jobs = at, []*clustermap.Job{
		{Step: clustermap.Copying, Nodes: []protocol.Node{moved}, To: map[protocol.Node]Endpoint{moved: at}},
		{Step: clustermap.Starting, Nodes: []protocol.Node{added}},
	}
	c.Adopt(m)
	trust, err := c.Trust()
	authority, unread := pki.LoadAuthority(c.AuthorityPath())
	d := Delivery{Cluster: c, Trust: trust}
	if err := errors.Join(err, unread, d.ReissueToAwaited(authority)); err != nil {
		t.Fatal(err)
	}
	u, err := OpenBundle(d.Bundles[0], c.Dir())
	if err != nil || !slices.Equal(u.Skipped, []string{fmt.Sprint(moved, ".", m.Version), fmt.Sprint(added, ".", m.Version)}) {
		t.Errorf("got %+v, %v", u, err)
	}
}
