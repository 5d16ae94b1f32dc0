package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// The story in this file is about a cluster whose messages outlast its timeouts.

// delayLinks makes every frame take from one to two seconds.
func (r *cluster) delayLinks() {
	r.Latency = func(_, _ protocol.Node) time.Duration { return time.Second }
	r.Conditions.Jitter = time.Second
}

// freezeLinks holds all frames for one to two seconds at a time, as a starved relay does.
func (r *cluster) freezeLinks() {
	usual, thawAt := r.Latency, time.Duration(0)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if r.Now() > thawAt+200*time.Millisecond {
			thawAt = r.Now() + r.Between(time.Second, 2*time.Second)
		}
		return max(thawAt-r.Now(), 0) + usual(from, to)
	}
}

// keepStalling pauses a process every few seconds, for up to one and a half.
func (r *cluster) keepStalling(host *world.Host) {
	r.After(r.Between(2*time.Second, 8*time.Second), func() {
		host.Pause()
		r.After(r.Between(0, 1500*time.Millisecond), func() {
			host.Resume()
			r.keepStalling(host)
		})
	})
}

// insist sends one payment again and again, until it is confirmed or the time is up.
func (r *cluster) insist(inputs, outputs coins, limit time.Duration) (answer protocol.Answer, took time.Duration) {
	began, swap := r.Now(), r.swap(inputs, outputs)
	for answer = r.submit(swap); answer != protocol.Confirmed && r.Now()-began < limit; answer = r.submit(swap) {
		r.World.Run(100 * time.Millisecond)
	}
	return answer, r.Now() - began
}

// The coordinators lead at a and the shards at e, and they are cut off from each other.
// The nearest way round is by the shards' followers at a, which lose their large packets.
func TestAFollowerThatLosesLargePacketsIsNoWayToTheLeader(t *testing.T) {
	r := newCluster(t)
	r.Cut(func(from, to protocol.Node) bool {
		return from.Role == protocol.Coordinator && from.Site == 0 && to.Role == protocol.Shard && to.Site == 4
	})
	r.DropLarge(func(from, to protocol.Node) bool {
		return from.Role == protocol.Shard && from.Site == 0 && to.Site != 0
	}, 300)
	r.World.Run(5 * time.Second)
	var outputs coins
	for range 50 {
		outputs = append(outputs, r.coin(2))
	}
	began := r.Now()
	if answer := r.pay(r.coins[1:2], outputs); answer != protocol.Confirmed || r.Now()-began > 2*time.Second {
		t.Errorf("the answer was %v, after %v", answer, r.Now()-began)
	}
}
