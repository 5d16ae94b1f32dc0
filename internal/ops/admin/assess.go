package admin

import (
	"cmp"
	"context"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	electionWait = timing.Failover
	electionPoll = 2 * timing.RoundTrip // longer than an ordinary hand-over
	// mostElections is how many of one group's elections are waited out. A group that has more is in trouble.
	mostElections = 3
)

// A Surveyor finds the cluster's map, and the reports of the nodes that answer in time.
type Surveyor interface {
	Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error)
	GatherAt(ctx context.Context, endpoints map[protocol.Node]clustermap.Endpoint) []health.Report
}

// Assess surveys the cluster and judges it. One survey cannot tell a hand-over of leadership from a group that is
// stuck, so while a group has a majority and no leader it asks again. It stops when one election has lasted electionWait,
// or two surveys in a row have found something else that is critical. Each survey gets the whole timeout.
// It fails if the nodes refuse to be asked, or if ctx ends, since their silence then says nothing of them.
func Assess(ctx context.Context, nodes Surveyor, timeout time.Duration) (health.Status, []health.Report, error) {
	since, counts := map[health.Election]time.Time{}, map[string]int{} // when each was first seen, and how many each group has had
	wasCritical := false
	for {
		m, reports, err := nodes.Survey(ctx, timeout)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return health.Unasked(err), nil, err
		}
		status := m.Diagnose(reports)
		if !status.Settling || len(status.Waits) > 0 { // a vote that seems lost may be at a move's new host
			limited, cancel := context.WithTimeout(ctx, timeout)
			status = m.Diagnose(reports, nodes.GatherAt(limited, m.Arriving())...)
			cancel()
		}
		elections, critical := status.Elections()
		lasting := critical && wasCritical
		for _, e := range elections {
			if since[e].IsZero() {
				since[e] = time.Now()
				counts[e.Group]++
			}
			lasting = lasting || time.Since(since[e]) >= electionWait || counts[e.Group] > mostElections
		}
		if len(elections) == 0 || lasting {
			return status, reports, nil
		}
		wasCritical = critical
		sleep.For(ctx, electionPoll)
	}
}
