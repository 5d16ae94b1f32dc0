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
type gauge struct {
	used  func() time.Duration         // the process's processor time, or nil if nothing is to be measured
	idle  func() (time.Duration, bool) // see idleTime
	cores int                          // that idle covers
	meter env.Meter

	at, usedAt time.Duration // the last reading
	wanted     time.Duration // since then

	idleReadAt, idleAt time.Duration // the last reading of that
	full, spare        bool

	timer  pace.Timer
	trials [10]time.Duration // of the fixed work; only the quickest counts, since they vary by a fifth
	sum    uint64            // of that work, or the compiler could leave it out
}

// A machine is full if under leastIdleCores have been idle. The kernel's figure is coarse, and dear to read, so it is taken over idlePeriod.
const leastIdleCores, idlePeriod = 0.5, timing.Failover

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
	if passed := now - g.idleReadAt; g.idle != nil && passed >= idlePeriod {
		idle, known := g.idle()
		g.full = known && idle >= g.idleAt && float64(idle-g.idleAt) < leastIdleCores*float64(passed)
		share := float64(idle-g.idleAt) / float64(passed) / float64(g.cores)
		g.spare = known && g.idleAt > 0 && (share >= spareShare || g.spare && share >= leastSpareShare)
		g.idleReadAt, g.idleAt = now, idle
	}
}

func (g *gauge) load(now time.Duration) env.Load {
	load := g.meter.Load(now, slices.Min(g.trials[:]))
	load.MachineFull, load.CoresSpare = g.full, g.spare
	return load
}
