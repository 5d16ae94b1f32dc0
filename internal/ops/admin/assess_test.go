package admin

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A midMove is a cluster in which one replica has a new host.
type midMove struct {
	*clustermap.Map
	reports []health.Report
	arrival health.Report
}

func (c midMove) Survey(context.Context, time.Duration) (*clustermap.Map, []health.Report, error) {
	return c.Map, c.reports, nil
}

func (c midMove) GatherAt(_ context.Context, endpoints map[protocol.Node]clustermap.Endpoint) []health.Report {
	if endpoints[c.arrival.Node].Host != "new" {
		return nil
	}
	return []health.Report{c.arrival}
}

// All sites have lost power while shard-0-c was moving, and e has not come back.
func TestAWaitCountsTheVoteOfAMovesNewHost(t *testing.T) {
	const counted, away = "[e] [a b c d] []", "[c e] [a b d] []"
	moving, m := protocol.Node{Role: protocol.Shard, Site: 2}, newBed(t).cluster.Map()
	m.Jobs = []*clustermap.Job{{Nodes: []protocol.Node{moving}, Step: clustermap.Swapping, To: map[protocol.Node]clustermap.Endpoint{moving: {Host: "new"}}}}
	unproven := func(n protocol.Node) health.Report {
		return health.Report{Node: n, MapVersion: m.Version, Replica: &health.Replica{State: health.Recovering, Unproven: true}}
	}
	for name, test := range map[string]struct {
		change func(*midMove)
		want   string
	}{
		"both hosts run": {func(*midMove) {}, counted},
		"the old host is dead": {func(c *midMove) {
			c.reports = slices.DeleteFunc(c.reports, func(r health.Report) bool { return r.Node == moving })
			for i := range c.reports {
				c.reports[i].Links.Down = protocol.SetOf(moving.Site)
			}
		}, counted},
		"the new host has no vote":  {func(c *midMove) { c.arrival.Replica.Empty = true }, away},
		"the new host has to start": {func(c *midMove) { c.arrival.Replica = &health.Replica{State: health.Loading} }, away},
		"the new host is cut off":   {func(c *midMove) { c.arrival.Links.Down = protocol.SetOf(0, 1, 3, 4) }, away},
		"the new host is barred":    {func(c *midMove) { c.arrival.Replica.Barred = "it is a copy" }, "[e] [a b d] [c]"},
	} {
		c := midMove{Map: m, arrival: unproven(moving)}
		for _, n := range m.InService() {
			if r := unproven(n); n.Site != 4 && n.Role != protocol.Validator {
				r.Replica.Empty = n == moving
				c.reports = append(c.reports, r)
			}
		}
		test.change(&c)
		status, _, err := Assess(t.Context(), c, time.Minute)
		got := ""
		for _, w := range status.Waits {
			if slices.Contains(w.Groups, "shard-0") {
				got += fmt.Sprint(w.Away, w.VouchFor, w.Barred)
			}
		}
		if err != nil || got != test.want {
			t.Errorf("%s: the wait is %q, want %q (%v)", name, got, test.want, err)
		}
	}
}
