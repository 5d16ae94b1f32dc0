package admin

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// testThrough surveys and tests a cluster in which only the first validator gives a report. The map's replicas
// answer, and all other ports are closed, so the survey ends without waiting for its timeout.
func testThrough(t *testing.T, b *bed, port Port) []health.Report {
	b.start(0, 1, 2, 3, 4)
	validator, l, operator := protocol.Node{Role: protocol.Validator}, must(net.Listen("tcp", "127.0.0.1:0")), b.operator()
	go port.Serve(t.Context(), l)
	endpoint := operator.cluster.Nodes[validator]
	endpoint.AdminPort = l.Addr().(*net.TCPAddr).Port
	operator.cluster.Nodes[validator] = endpoint
	_, reports, _ := (&Tester{Client: operator}).Survey(t.Context(), time.Minute)
	return reports
}

// The validator's test payments settle, but nothing listens at its API port.
func TestAClosedAPIPortIsFoundUnlessProvidersGetThrough(t *testing.T) {
	validator := protocol.Node{Role: protocol.Validator}
	for paying, want := range [][]string{{"the API port of validator-0-a"}, nil} {
		b := newBed(t)
		var confirmed atomic.Uint64
		port := Port{
			Cluster: b.cluster, Credential: must(b.cluster.NodeCredential(validator)), Log: slog.New(slog.DiscardHandler),
			Test: func(context.Context, int, int64) ([]string, bool) { return nil, true },
			Report: func() health.Report {
				return health.Report{Node: validator, Ready: true, Validator: &health.Validator{Confirmed: confirmed.Add(uint64(paying))}}
			},
		}
		if reports := testThrough(t, b, port); len(reports) != 1 || !slices.Equal(reports[0].Validator.Blocked, want) {
			t.Errorf("the reports are %+v, want one with %q", reports, want)
		}
	}
}

func TestAValidatorThatStopsDuringItsTestIsNotCalledBlocked(t *testing.T) {
	validator, b := protocol.Node{Role: protocol.Validator}, newBed(t)
	var stopping atomic.Bool
	port := Port{
		Cluster: b.cluster, Credential: must(b.cluster.NodeCredential(validator)), Log: slog.New(slog.DiscardHandler),
		Test: func(context.Context, int, int64) ([]string, bool) { stopping.Store(true); return nil, false },
		Report: func() health.Report {
			return health.Report{Node: validator, Ready: !stopping.Load(), Validator: new(health.Validator)}
		},
	}
	if reports := testThrough(t, b, port); len(reports) != 1 || reports[0].Ready || reports[0].Validator.Blocked != nil {
		t.Errorf("the reports are %+v, want one of a validator that is not ready", reports)
	}
}

// Bug 150. The first run of test payments is late, as in a failover, while the providers' payments settle.
func TestTestPaymentsThatFailOnceWhilePaymentsSettleAreRepeated(t *testing.T) {
	validator := protocol.Node{Role: protocol.Validator}
	for name, c := range map[string]struct{ paying, failures, wantRuns, wantBlocked int }{
		"late once": {1, 1, 2, 0}, "blocked": {1, 9, 2, 1}, "nothing settles": {0, 9, 1, 2},
	} {
		b := newBed(t)
		var confirmed, runs atomic.Int64
		port := Port{
			Cluster: b.cluster, Credential: must(b.cluster.NodeCredential(validator)), Log: slog.New(slog.DiscardHandler),
			Test: func(context.Context, int, int64) ([]string, bool) {
				if runs.Add(1) > int64(c.failures) {
					return nil, true
				}
				return []string{"no answer"}, true
			},
			Report: func() health.Report {
				return health.Report{Node: validator, Ready: true, Validator: &health.Validator{Confirmed: uint64(confirmed.Add(int64(c.paying)))}}
			},
		}
		if reports := testThrough(t, b, port); len(reports) != 1 || len(reports[0].Validator.Blocked) != c.wantBlocked || runs.Load() != int64(c.wantRuns) {
			t.Errorf("%s: after %d runs the reports are %+v", name, runs.Load(), reports)
		}
	}
}

func TestNoCallerGetsMoreRunsOfTestPaymentsThanTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started atomic.Int64
		runs := newTestRuns(Port{Test: func(context.Context, int, int64) ([]string, bool) { return nil, started.Add(1) > 0 }})
		var last *testRun
		for range 1000 {
			last = runs.join(1, 0, 0)
			time.Sleep(testInterval / 100)
		}
		if <-last.done; started.Load() > testBurst+11 {
			t.Errorf("%d runs in ten intervals", started.Load())
		}
	})
}
