//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
)

// payBesideTwoSizes sends a large payment while the leading site and the next each lose large requests, of different sizes. Small payments go on at two other sites.
func payBesideTwoSizes(t *testing.T) (protocol.Answer, time.Duration) {
	r := newGatheredCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	r.payPatiently(3, 4)
	r.World.Run(time.Second)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		first := (from.Site == leadingSite) != (to.Site == leadingSite) && len(frame) > 1801
		return protocol.KindOf(frame).Lane() != protocol.Loose || !first && (to.Site != successorSite || len(frame) <= 1000)
	}
	r.World.Run(r.Between(0, timing.GiveUp))
	var made coins
	for range 300 {
		made = append(made, r.coin(1))
	}
	defer r.Close()
	return r.insist(r.coins[1:2], made, 3*timing.Recover)
}

// The validator hears nothing, and so tries one way after another. Its trials must go on meanwhile, since it takes five changes of leader or more.
func TestTrialsGoOnWhileAValidatorKeepsChangingItsWay(t *testing.T) {
	if answer, took := payBesideTwoSizes(t); answer != protocol.Confirmed || took > 25*time.Second {
		t.Errorf("after %v the payment has the answer %d", took, answer)
	}
}

// Bug 94. The coordinator's lead kept going back to whichever faulty site led the shards, since it reached them from there.
func TestALargePaymentSettlesInTimeBesideTwoSitesThatLoseDifferentSizes(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 100; clusterSeed++ {
		if answer, took := payBesideTwoSizes(t); answer != protocol.Confirmed || took > timing.Recover {
			t.Fatalf("seed %d: after %v the payment has the answer %d", clusterSeed, took, answer)
		}
	}
}

// The coordinator's lead goes to a site whose blame of the shards never arrives.
func TestFollowersPassOnTheBlameOfAShard(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		large := to.Site == leadingSite && kind.Lane() == protocol.Loose && len(frame) > 1000
		return !large && (from.Site != successorSite || kind != protocol.KindProbe)
	}
	r.requirePayment(100, timing.Recover)
}
