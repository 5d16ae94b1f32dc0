package admin

import (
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
	Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report)
}

// Assess surveys the cluster and judges it. One survey cannot tell a hand-over of leadership from a group that is
// stuck, so while a group has a majority and no leader it asks again, for up to electionWait. Each survey gets the whole timeout.
func Assess(ctx context.Context, nodes Surveyor, timeout time.Duration) (health.Status, []health.Report) {
	m, reports := nodes.Survey(ctx, timeout)
	status := m.Diagnose(reports)
	for end := time.Now().Add(electionWait); status.Electing() && time.Now().Before(end) && sleep.For(ctx, electionPoll); {
		m, reports = nodes.Survey(ctx, timeout)
		status = m.Diagnose(reports)
	}
	return status, reports
}
