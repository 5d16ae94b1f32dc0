//go:build long

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// Most seeds cost a leader while the validators sent trials for the payments that they gave up in the backlog.
func TestATallBurstAtThePeakCostsNoLeader(t *testing.T) {
	for seed := uint64(1); seed <= 12 && !t.Failed(); seed++ {
		r, rate := newRun(seed, Options{Fault: "scene"}), timedRate/peakLoad
		r.result.Recovery = &Recovery{Load: peakLoad}
		c := capacity{rate: rate, layout: protocol.Layout{Validators: 1, Coordinators: 2, Shards: 3, PartBits: 6}, validators: 8 * rate}
		p := c.plan()
		p.coins = 100_000
		r.found(p, p.window)
		c.impose(r.cluster)
		l := newLoad(r)
		timeline := newTimeline(l)
		r.cluster.start()
		r.Run(p.warmUp)
		l.start(timedRate)
		r.Run(3 * time.Second)
		timeline.start()
		r.Run(time.Second)

		l.rate *= mostSize * fault.BurstFactor
		r.Run(fault.BurstLength)
		l.rate = timedRate
		r.Run(9 * time.Second)
		if evictions, elections := timeline.changes(); evictions+elections > 0 {
			t.Errorf("with seed %d, a burst caused %d evictions and %d elections, though nothing failed", seed, evictions, elections)
		}
		r.Close()
	}
}
