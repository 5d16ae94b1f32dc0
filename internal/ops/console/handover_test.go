package console

import (
	"context"
	"fmt"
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

// inTurn has shard-0 without a leader at the first survey, and shard-1 at the second. Each survey takes two seconds, as one with test payments may.
type inTurn struct {
	fakeCluster
	surveys int
}

func (c *inTurn) Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	time.Sleep(2 * time.Second)
	m, reports, _ := c.fakeCluster.Survey(ctx, timeout)
	for _, r := range reports {
		if health.GroupName(r.Node) == fmt.Sprint("shard-", c.surveys) {
			r.Replica.State = "following"
		}
	}
	c.surveys++
	return m, reports, nil
}

func TestHandOversOfOneGroupAfterAnotherAreNotCritical(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(new(inTurn), nil)
		if c.poll(t.Context(), new(history)); c.state.Status.Level == health.Critical {
			t.Errorf("the problems are %v", c.state.Status.Problems)
		}
	})
}
