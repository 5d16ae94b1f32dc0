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
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/shard"
)

// limitPoll is the time between a shard replica's questions at its peers' admin ports. Below level 2 it has no other way to learn their limits.
const limitPoll = timing.Recover

// A replica measures its limit, and tells its peers, at one of its polls in pollsPerMeasure. Each time wakes all five.
const pollsPerMeasure = int(timing.Settle / admin.PollInterval)

// rooms has the size of set for which each of a shard's replicas has memory. A peer that is away counts with its last.
type rooms struct {
	self    protocol.Node
	sender  *env.Sender
	measure func() (ownBytes int64)

	mu    sync.Mutex
	bytes map[protocol.Site]int64
}

func newRooms(self protocol.Node, sender *env.Sender, measure func() int64) *rooms {
	return &rooms{self: self, sender: sender, measure: measure, bytes: map[protocol.Site]int64{self.Site: measure()}}
}

func (r *rooms) note(site protocol.Site, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes[site] = bytes
}

// limits returns our own limit, and the one that the shard goes by.
func (r *rooms) limits() (own, agreed int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes[r.self.Site], middleLimit(slices.Collect(maps.Values(r.bytes)))
}

// agreeOnLimit has a shard go by the middle one of its replicas' memory limits.
func (n *node) agreeOnLimit(ctx context.Context, r replicaRole) {
	for _, peer := range n.peers() {
		go n.followLimit(ctx, peer, func(limit int64) { r.rooms.note(peer.Site, limit) })
	}
	for polls := 0; sleep.UntilBeat(ctx, admin.PollInterval); polls++ {
		if polls%pollsPerMeasure == 0 {
			r.rooms.note(n.Self.Site, r.rooms.measure())
			r.loop.do(r.shareLimits)
		} else {
			r.loop.do(func() { r.setLimits() }) // the replica may open its state afresh at any time
		}
	}
}

// setLimits gives the machine both limits, and returns our own.
func (r replicaRole) setLimits() (own int64) {
	own, agreed := r.rooms.limits()
	if s, open := r.Machine().(*shard.Shard); open {
		s.SetRoom(own, agreed)
	}
	return own
}

// shareLimits also gives the peers ours.
func (r replicaRole) shareLimits() {
	own := r.setLimits()
	for site := range protocol.Site(protocol.Sites) {
		if site != r.Self.Site {
			r.rooms.sender.Send(r.Self.At(site), r.rooms.sender.Encode(&protocol.Room{SetBytes: own}))
		}
	}
}

// Receive implements [env.Process].
func (r replicaRole) Receive(from protocol.Node, frame []byte) error {
	if protocol.KindOf(frame) != protocol.KindRoom {
		return r.Server.Receive(from, frame)
	}
	m, err := protocol.Decode(frame)
	if err := cmp.Or(r.Topology().Admit(from, r.Self, frame), err); err != nil {
		return err
	}
	r.rooms.note(from.Site, m.(*protocol.Room).SetBytes)
	return nil
}

// followLimit keeps asking a peer for its limit, until it has had an answer at level 2 or later. Until the first answer it asks more often.
func (n *node) followLimit(ctx context.Context, peer protocol.Node, told func(limit int64)) {
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = min(pause+admin.PollInterval, limitPoll) {
		asking, cancel := context.WithTimeout(ctx, admin.RequestTimeout)
		reports := n.admin.GatherAt(asking, map[protocol.Node]cluster.Endpoint{peer: n.Cluster.Endpoint(peer)})
		if cancel(); len(reports) > 0 && reports[0].Shard != nil {
			told(reports[0].Shard.LimitBytes)
			if pause = limitPoll; reports[0].Level >= release.Guards && n.Cluster.Map().Topology.Level >= release.Guards {
				return
			}
		}
	}
}

// middleLimit returns the median of some limits, or the lower of the middle two. 0 means none, and so is the highest.
func middleLimit(limits []int64) int64 {
	slices.SortFunc(limits, func(a, b int64) int { return cmp.Compare(cmp.Or(a, math.MaxInt64), cmp.Or(b, math.MaxInt64)) })
	return limits[(len(limits)-1)/2]
}
