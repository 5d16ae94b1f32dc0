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

// A scripted cluster changes each report of each survey, which takes two seconds.
type scripted struct {
	fakeCluster
	surveys int
	change  func(survey int, group string, r *health.Report)
}

func (c *scripted) Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	time.Sleep(2 * time.Second)
	m, reports, _ := c.fakeCluster.Survey(ctx, timeout)
	for i, r := range reports {
		if r.Replica != nil {
			c.change(c.surveys, health.GroupName(r.Node), &reports[i])
		}
	}
	c.surveys++
	return m, reports, nil
}

func TestEachElectionIsWaitedOutButNoOutageIs(t *testing.T) {
	handOvers := func(count int) func(int, string, *health.Report) {
		return func(survey int, group string, r *health.Report) {
			if group == "shard-0" && survey < count {
				r.Replica.State, r.Replica.CommittedTerm = health.Following, uint64(survey)
			}
		}
	}
	for _, test := range []struct {
		name     string
		change   func(survey int, group string, r *health.Report)
		surveys  int
		critical bool
	}{
		{"two hand-overs of one group", handOvers(2), 3, false},
		{"no leader lasts", handOvers(math.MaxInt), 4, true},
		{"a lost majority beside hand-overs", func(survey int, group string, r *health.Report) {
			if group == fmt.Sprint("shard-", survey%2) && survey < 3 {
				r.Replica.State, r.Replica.CommittedTerm = health.Following, uint64(survey)
			}
			if group == "coordinator-0" {
				r.Ready, r.Replica.State = false, health.Joining
			}
		}, 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &scripted{change: test.change}
			c := New(cluster, nil)
			c.poll(t.Context(), new(history))
			if s := c.state.Status; (s.Level == health.Critical) != test.critical || cluster.surveys != test.surveys {
				t.Errorf("%s: %s after %d surveys, with %v", test.name, s.Level, cluster.surveys, s.Problems)
			}
		})
	}
}
