package node

import (
	"hash/fnv"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol/env"
)

// A gauge measures the loop's [env.Load]. The loop has lost the time in which it had work and the process used no processor:
// it was stopped, or waited for a core, or its host had the core. Time that the process spends on anything is not lost.
//
// That misses what a host takes if the kernel counts it as the process's own, or if other threads ran meanwhile. So the whole machine's stolen time is read too.
type gauge struct {
	used  func() time.Duration     // the process's processor time, or nil if nothing is to be measured
	times func() (coreTimes, bool) // see readCoreTimes
	cores int                      // that times covers
	meter env.Meter

	at, usedAt time.Duration // the last reading
	wanted     time.Duration // since then

	coresReadAt time.Duration
	coresAt     coreTimes // the last reading of those
	full, spare bool
	stolen      float64

	timer  pace.Timer
	trials [10]time.Duration // of the fixed work; only the quickest counts, since they vary by a fifth
	sum    uint64            // of that work, or the compiler could leave it out
}

// coreTimes say how the cores that the process may use have spent their time, added up.
type coreTimes struct{ idle, busy, stolen time.Duration }

const (
	// A machine is full if under leastCores have been idle. As many are added to the busy ones, so that late wake-ups do not make a quiet machine slow.
	leastCores = 0.5
	// The kernel's figures are coarse, and dear to read, so they are taken over coresPeriod.
	coresPeriod = timing.Failover / 2
	// On shared hosts, a machine keeps usualShare of the time that it wants, or more, in seven seconds of eight.
	usualShare = 2.0 / 3
)

// Cores are spare once spareShare of their time is idle, and until under leastSpareShare is. The gap is wider than what a validator then spends.
const spareShare, leastSpareShare = 0.5, 0.25

// fixedWork is hashed to compare processors. Peers of other releases go by it too, so neither its size nor the hash may change.
var fixedWork [4 << 10]byte

// worked notes that the loop has had work from one moment until now.
func (g *gauge) worked(from, now time.Duration) {
	if g.wanted += now - from; g.used == nil || now-g.at < longestRun { // a reading is a system call
		return
	}
	used := g.used()
	g.meter.Add(now, g.wanted, max(g.wanted-(used-g.usedAt), 0))
	g.at, g.usedAt, g.wanted = now, used, 0
	if g.timer.Due(now, loadPeriod) {
		began, hash := time.Now(), fnv.New64a()
		hash.Write(fixedWork[:])
		copy(g.trials[1:], g.trials[:])
		g.sum, g.trials[0] = hash.Sum64(), time.Since(began)
	}
	if g.times != nil && now-g.coresReadAt >= coresPeriod {
		g.readCores(now)
	}
}

func (g *gauge) readCores(now time.Duration) {
	t, known := g.times()
	last, least := g.coresAt, time.Duration(leastCores*float64(now-g.coresReadAt))
	share := float64(t.idle-last.idle) / float64(now-g.coresReadAt) / float64(g.cores)
	g.spare = known && last.idle > 0 && (share >= spareShare || g.spare && share >= leastSpareShare)
	g.coresReadAt, g.coresAt, g.full, g.stolen = now, t, false, 0
	if known && t.idle >= last.idle && t.busy >= last.busy && t.stolen >= last.stolen { // the set of cores may have changed
		had := float64(t.busy - last.busy + least)
		g.full, g.stolen = t.idle-last.idle < least, max(1-had/(had+float64(t.stolen-last.stolen))/usualShare, 0)
	}
}

func (g *gauge) load(now time.Duration) env.Load {
	load := g.meter.Load(now, slices.Min(g.trials[:]))
	load.MachineFull, load.CoresSpare, load.Stolen = g.full, g.spare, g.stolen
	return load
}
