package admin

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Each new connection takes longer to open than an exchange may take on the reference network.
func TestAVersionIsSignedThoughRoundTripsAreLong(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		const trip = attemptTimeout + PollInterval/5
		b := newBed(t)
		b.start(1, 2, 3)
		c := b.client(must(b.cluster.NodeCredential(mapAt(0))))
		dial := c.dial
		c.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !sleep.For(ctx, trip) {
				return nil, ctx.Err()
			}
			return dial(ctx, network, address)
		}
		keeper := &Keeper{Replica: bedReplica{b, 0}, Client: c, RoundTrip: func() time.Duration { return trip }}
		command, operator := acceptBank, must(b.cluster.Credential(protocol.Operator, ""))
		command.Token, command.Caller = "token", clustermap.Caller{Role: operator.Role, Name: operator.Name, Serial: operator.Serial}
		if err := keeper.execute(t.Context(), command); err != nil {
			t.Fatal(err)
		}
		if _, made := c.cluster.Map().Made("token"); !made {
			t.Error("the version was not signed")
		}
	})
}

// The validator says "try again" at first, and then takes five round trips to answer.
func TestTestPaymentsAllowForASlowNetwork(t *testing.T) {
	for trip, passes := range map[time.Duration]bool{80 * time.Millisecond: false, 650 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			run := newTestRuns(Port{Test: func(ctx context.Context, _ int, _ int64) ([]string, bool) {
				if tries.Add(1) == 1 || !sleep.For(ctx, 5*trip) {
					return []string{"a way"}, true
				}
				return nil, true
			}}).join(1, 0, trip)
			if <-run.done; (run.failed == nil) != passes {
				t.Errorf("with round trips of %v these failed: %v", trip, run.failed)
			}
		})
	}
}

func TestTheStatusPassesTheReplicasRoundTripOnToTheTest(t *testing.T) {
	validator, b := protocol.Node{Role: protocol.Validator}, newBed(t)
	var allowed atomic.Int64
	testThrough(t, b, Port{
		Cluster: b.cluster, Credential: must(b.cluster.NodeCredential(validator)), Log: slog.New(slog.DiscardHandler),
		Test: func(ctx context.Context, _ int, _ int64) ([]string, bool) {
			deadline, _ := ctx.Deadline()
			allowed.Store(int64(time.Until(deadline)))
			return nil, true
		},
		Report: func() health.Report {
			return health.Report{Node: validator, Ready: true, Validator: new(health.Validator), Replica: &health.Replica{RoundTripMS: 1000}}
		},
	})
	if got := time.Duration(allowed.Load()); got < 5*time.Second {
		t.Errorf("the test was allowed %v", got)
	}
}
