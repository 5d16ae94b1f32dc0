//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
)

// The stories in this file are about clusters whose hosts are all equally short of something, so that no change of leader can help.

// newDistantCluster returns a gathered cluster on the reference network, whose sockets hold all that comes during a long stop.
func newDistantCluster(t *testing.T) *cluster {
	r := newGatheredCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	r.Conditions.InOrder = true
	for _, host := range r.Hosts() {
		host.BacklogFrames = 4096
	}
	return r
}

// starve lets a process run for up to a tenth of a second at a time, between stops of up to one and a half.
func (r *cluster) starve(host *world.Host) {
	r.After(r.Between(1, 100*time.Millisecond), func() {
		host.Pause()
		r.After(r.Between(0, 1500*time.Millisecond), func() {
			host.Resume()
			r.starve(host)
		})
	})
}

func (r *cluster) loseTheFirstTwoSites() {
	for _, host := range r.Hosts() {
		if host.Node.Site == leadingSite || host.Node.Site == successorSite {
			host.Kill()
		}
	}
}

// requirePaymentsInTurn makes some payments, each after the last is confirmed.
func (r *cluster) requirePaymentsInTurn(n int, limit time.Duration) {
	r.Helper()
	for _, in := range r.coins[1 : 1+n] {
		if answer, took := r.insist(coins{in}, coins{r.coin(100)}, limit); answer != protocol.Confirmed || took > limit {
			r.Fatalf("seed %d: after %v the answer is %d", clusterSeed, took, answer)
		}
	}
}

// Bug 1341.
func TestThreeStarvedSitesGoOnSettling(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for _, syncTime := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} { // the longer often spans a stop
		for clusterSeed = 1; clusterSeed <= 6; clusterSeed++ {
			r := newDistantCluster(t)
			for _, host := range r.Hosts() {
				host.Disk.SyncTime = syncTime
				r.starve(host)
			}
			r.World.Run(20 * time.Second)
			r.loseTheFirstTwoSites()
			r.requirePaymentsInTurn(6, 30*time.Second)
			r.Close()
		}
	}
}

func loseTwoSitesOnSlowDisks(t *testing.T, syncTime time.Duration) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 6; clusterSeed++ {
		r := newGatheredCluster(t)
		for _, host := range r.Hosts() {
			host.Disk.SyncTime = syncTime
		}
		r.World.Run(30 * time.Second)
		r.loseTheFirstTwoSites()
		r.requirePaymentsInTurn(1, 30*time.Second)
		r.Close()
	}
}

// Bug 1342.
func TestEquallySlowDisksDoNotPassForHungOnes(t *testing.T) {
	loseTwoSitesOnSlowDisks(t, 3*time.Second)
}
