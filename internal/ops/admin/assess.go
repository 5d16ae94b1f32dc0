package admin

import (
	"cmp"
	"context"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/timing"
)

const (
	electionWait = timing.Failover
	electionPoll = 2 * timing.RoundTrip // longer than an ordinary hand-over
)

// A Surveyor finds the cluster's map, and the reports of the nodes that answer in time.
type Surveyor interface {
	Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error)
}

// Assess surveys the cluster and judges it. One survey cannot tell a hand-over of leadership from a group that is
// stuck, so while a group has a majority and no leader it asks again, until some group is without one electionWait after it first was.
// Each survey gets the whole timeout.
// It fails if the nodes refuse to be asked, or if ctx ends, since their silence then says nothing of them.
func Assess(ctx context.Context, nodes Surveyor, timeout time.Duration) (health.Status, []health.Report, error) {
	since := map[string]time.Time{} // when each group was first found without a leader
	for {
		m, reports, err := nodes.Survey(ctx, timeout)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return health.Unasked(err), nil, err
		}
		status := m.Diagnose(reports)
		electing, lasting := status.Electing(), false
		for _, group := range electing {
			since[group] = cmp.Or(since[group], time.Now())
			lasting = lasting || time.Since(since[group]) >= electionWait
		}
		if len(electing) == 0 || lasting {
			return status, reports, nil
		}
		sleep.For(ctx, electionPoll)
	}
}
