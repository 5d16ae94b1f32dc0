package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
)

type panicking struct{ env.Process }

func (panicking) Step() time.Duration { panic("a broken invariant") }

func TestAPanicOnTheLoopIsTheNodesError(t *testing.T) {
	var failure error
	l := newLoop(slog.New(slog.DiscardHandler), func(err error) { failure = err })
	go l.run(t.Context(), panicking{})
	if <-l.ended; failure == nil || !strings.Contains(failure.Error(), "a broken invariant") || !strings.Contains(failure.Error(), "loop_test.go") {
		t.Errorf("when the loop had ended, the node's error was %v", failure)
	}
}

type reporting struct {
	role
	shard *health.Shard
}

func (r reporting) report() health.Report { return health.Report{Shard: r.shard} }

func TestTrap36AShardThatOwnsARangeTakesNoMapThatRemovesIt(t *testing.T) {
	with, without := clustermap.New(protocol.Layout{Shards: 2}, nil), clustermap.New(protocol.Layout{Shards: 1}, nil)
	for shard, stays := range map[*health.Shard]bool{nil: true, {Ranges: 1}: true, {Ranges: 0}: false} {
		n := &node{Options: Options{Cluster: new(cluster.Cluster), Self: protocol.Node{Role: protocol.Shard, Group: 1}, Log: slog.New(slog.DiscardHandler)}}
		n.Cluster.Adopt(with)
		n.role.Store(new(role(reporting{shard: shard})))
		if n.wouldAbandonCoins(without) != stays || n.wouldAbandonCoins(with) {
			t.Errorf("with the state %+v, it should stay: %t", shard, stays)
		}
	}
}
