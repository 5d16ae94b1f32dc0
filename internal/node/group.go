package node

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

// limitPoll is the time between a shard replica's questions about its peers' limits, which change only when they restart.
const limitPoll = timing.Recover

// talkToPeers does what a replica needs of its peers' admin ports, until ctx ends.
func (n *node) talkToPeers(ctx context.Context, r replicaRole) {
	if n.Self.Role == protocol.Shard {
		go n.agreeOnLimit(ctx, r)
	}
	for n.credential.Generation == n.restore.Version && sleep.For(ctx, admin.PollInterval) {
		if ask(r.loop, r.Report).Ready {
			n.admin.SayFounded(ctx, n.Self)
			return
		}
	}
}

// agreeOnLimit has a shard go by the middle one of its replicas' memory limits. A peer that is away counts with its last.
func (n *node) agreeOnLimit(ctx context.Context, r replicaRole) {
	var mu sync.Mutex
	limits := map[protocol.Node]int64{n.Self: r.shardBytes}
	for _, peer := range n.peers() {
		go n.followLimit(ctx, peer, func(limit int64) {
			mu.Lock()
			defer mu.Unlock()
			limits[peer] = limit
		})
	}
	for sleep.For(ctx, admin.PollInterval) { // the replica may open its state afresh at any time
		mu.Lock()
		agreed := middleLimit(slices.Collect(maps.Values(limits)))
		mu.Unlock()
		r.loop.do(func() {
			if s, open := r.Machine().(*shard.Shard); open {
				s.SetAgreedBytes(agreed)
			}
		})
	}
}

// followLimit keeps asking a peer for its limit. Until the first answer it asks more often.
func (n *node) followLimit(ctx context.Context, peer protocol.Node, told func(limit int64)) {
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = min(pause+admin.PollInterval, limitPoll) {
		asking, cancel := context.WithTimeout(ctx, admin.RequestTimeout)
		reports := n.admin.GatherAt(asking, map[protocol.Node]cluster.Endpoint{peer: n.Cluster.Endpoint(peer)})
		if cancel(); len(reports) > 0 && reports[0].Shard != nil {
			told(reports[0].Shard.LimitBytes)
			pause = limitPoll
		}
	}
}

// middleLimit returns the median of some limits, or the lower of the middle two. 0 means none, and so is the highest.
func middleLimit(limits []int64) int64 {
	slices.SortFunc(limits, func(a, b int64) int { return cmp.Compare(cmp.Or(a, math.MaxInt64), cmp.Or(b, math.MaxInt64)) })
	return limits[(len(limits)-1)/2]
}
