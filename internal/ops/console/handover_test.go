package console

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A leaderless cluster has nobody leading shard-0 for a time.
type leaderless struct {
	fakeCluster
	since time.Time
	lasts time.Duration
}

func (l *leaderless) Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	m, reports, _ := l.fakeCluster.Survey(ctx, timeout)
	for _, r := range reports {
		if health.GroupName(r.Node) == "shard-0" && time.Since(l.since) < l.lasts {
			r.Replica.State = "following"
		}
	}
	return m, reports, nil
}

func TestOnlyALastingLackOfALeaderIsCritical(t *testing.T) {
	for _, test := range []struct {
		name          string
		down          [5]bool
		lasts, within time.Duration
		critical      bool
	}{
		{name: "all well"},
		{name: "a hand-over", lasts: 120 * time.Millisecond, within: 200 * time.Millisecond},
		{name: "an election", lasts: 900 * time.Millisecond, within: time.Second},
		{name: "no leader is chosen", lasts: math.MaxInt64, within: time.Second, critical: true},
		{name: "no majority", down: [5]bool{true, true, true}, lasts: math.MaxInt64, critical: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			c := New(&leaderless{fakeCluster{down: test.down}, start, test.lasts}, nil)
			c.poll(t.Context(), new(history))
			if s, took := c.state.Status, time.Since(start); (s.Level == health.Critical) != test.critical || took > test.within {
				t.Errorf("%s: %s after %v, with %v", test.name, s.Level, took, s.Problems)
			}
		})
	}
}
