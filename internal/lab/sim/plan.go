package sim

import (
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/shard"
)

// soundClockError is the most by which a clock that is not faulty is wrong.
const soundClockError = 200 * time.Millisecond

// longLogBytes is more than most runs write.
const longLogBytes = 1 << 20

// A plan is what a seed decides before its run begins.
type plan struct {
	layout             protocol.Layout
	gathered           bool                                          // all groups prefer the same sites as leaders
	leaders            []int                                         // if set, the site that each group prefers most, coordinators first
	coins              int                                           // in genesis
	oneWay             [protocol.Sites][protocol.Sites]time.Duration // between sites
	conditions         world.Conditions
	siteBytesPerSecond int // that each site can send to the others; zero if there is no limit
	syncTime           time.Duration
	processor          world.Processor  // of each replica
	memoryAnchors      protocol.SiteSet // the sites that have no durable anchors
	linuxCache         bool             // see [world.Disk.CachesFailedWrites]

	// ratedRate is the payments a second for which the cluster is sized, or zero for production's.
	ratedRate int
	// If verifiedRate is set, payments go by real clients, to validators that together can verify
	// so many in a second. The clients' limits are production's, divided by shrinkage.
	verifiedRate, shrinkage float64
	// stampedRate, if set, is how many payments each checker can stamp in a second.
	stampedRate float64
	// twoSites has those clients want a second site's word for each answer, and ask for it, as a program's do.
	twoSites bool

	// The limits are far below production's, so that a few seconds hold
	// checkpoints, transfers, sealing, stalls and overload.
	replica        replica.Limits
	coordinator    coordinator.Limits
	shard          shard.Limits
	window         time.Duration // the coordinator's, in which a payment is admitted
	shortestExpiry time.Duration
	fullSite       int // where shards are at their memory limit; often no site

	warmUp, faultTime, coolDown    time.Duration // before faults, with them, and from the healing until traffic stops
	actions, faults                int           // on average, while there are faults
	bursts, largestBurst           int           // of plain payments
	longestFault                   time.Duration
	changes                        int     // new goals for the cluster, on average, while there are faults
	spareShards, spareCoordinators int     // groups that those may add
	realMap                        bool    // the changes are commands to the real map
	lostNumbers                    float64 // the share of the numbers in leaders' reports to the map that read as zero
	copiedHosts                    float64 // the share of the new hosts of moves that are given a copy of the data
	successions                    bool    // see issuer.go
	wrongClocks                    []int   // the sites whose clocks may go wrong
}

func drawPlan(w *world.World, needsMap bool) plan {
	r := w.Rand
	p := plan{
		layout: protocol.Layout{
			Validators:   pick(r, 1, 1, 1, 2),
			Checkers:     pick(r, 1, 1, 2),
			Coordinators: pick(r, 1, 1, 1, 2, 2, 3),
			Shards:       pick(r, 1, 2, 2, 2, 3, 4),
			PartBits:     2 + r.IntN(3),
		},
		coins:    spread(r, 10, 2000),
		gathered: w.Chance(0.3),
		conditions: world.Conditions{
			Loss:        pick(r, 0, 0, 0.001, 0.01, 0.03, 0.1),
			Duplication: pick(r, 0, 0, 0.01, 0.1),
			Jitter:      pick(r, 0, 0, time.Millisecond, 20*time.Millisecond),
			Straggling:  pick(r, 0, 0, 0.003, 0.03),
			StraggleBy:  spread(r, 50*time.Millisecond, 5*time.Second),
		},
		siteBytesPerSecond: pick(r, 0, spread(r, 1<<20, 20<<20)),
		linuxCache:         w.Chance(0.5),
		memoryAnchors:      pick(r, 0, 0, everySite, everySite, protocol.SiteSet(r.Uint32())&everySite),
		syncTime:           spread(r, 200*time.Microsecond, 20*time.Millisecond),
		window:             time.Duration(3+r.IntN(3)) * time.Second,
		shortestExpiry:     2 * time.Second,
		fullSite:           r.IntN(10 * protocol.Sites),

		warmUp:       pick(r, 0, time.Second, time.Second),
		faultTime:    w.Between(2*time.Second, 10*time.Second),
		coolDown:     w.Between(0, time.Second),
		actions:      spread(r, 10, 100),
		bursts:       spread(r, 10, 150),
		largestBurst: spread(r, 4, 60),
		faults:       spread(r, 2, 40),
		longestFault: spread(r, 500*time.Millisecond, 8*time.Second),
		wrongClocks:  r.Perm(protocol.Sites)[:maxFaulty],
	}
	if !needsMap && w.Chance(0.4) {
		p.changes, p.spareShards, p.spareCoordinators = spread(r, 2, 12), pick(r, 0, 1, 1, 2), pick(r, 0, 1, 1, 2)
	} else if needsMap || w.Chance(0.6) { // its jobs take longer
		p.realMap, p.changes, p.faultTime = true, spread(r, 4, 25), p.faultTime+4*time.Second
		p.lostNumbers, p.copiedHosts = pick(r, 0, 0.3), pick(r, 0, 0, 0.5)
	}
	if w.Chance(0.5) {
		p.verifiedRate, p.shrinkage = float64(spread(r, 2000, 50_000)), float64(spread(r, 1, 100))
	}
	p.drawDistances(w)
	p.drawLimits(w)
	if w.Chance(0.3) {
		p.processor = world.Processor{PerFrame: spread(r, 2*time.Microsecond, 100*time.Microsecond), BytesPerSecond: spread(r, 1<<20, 100<<20)}
	}
	return p
}

func (p *plan) drawDistances(w *world.World) {
	farthest := pick(w.Rand, 2, 20, 40, 40) * int(time.Millisecond)
	for a := range p.oneWay {
		p.oneWay[a][a] = 100 * time.Microsecond
		for b := range a {
			p.oneWay[a][b] = w.Between(time.Duration(farthest/2), time.Duration(farthest))
			p.oneWay[b][a] = p.oneWay[a][b]
		}
	}
}

func (p *plan) drawLimits(w *world.World) {
	r := w.Rand
	most := pick(r, 2000, 20_000, 50_000) // a short log makes even a brief absence need a checkpoint
	p.replica = replica.Limits{
		TailBytes:              spread(r, 200, min(most, 20_000)),
		LogBytes:               spread(r, 1000, most),
		SegmentBytes:           spread(r, 1000, min(most, 20_000)),
		CheckpointBytes:        spread(r, 1000, most),
		ChunkBytes:             spread(r, 1000, 50_000),
		TransferBytesPerSecond: spread(r, 100_000, 10_000_000),
		ScrubRest:              2 * p.longestFault,
		IdleAfter:              p.longestFault / 20,
	}
	if w.Chance(0.15) { // as in production, a replica that was away then catches up from the log
		p.replica.TailBytes, p.replica.LogBytes = longLogBytes, longLogBytes
	}
	// Zero is production's limit, which leaves the others room to be reached.
	p.coordinator = coordinator.Limits{
		WindowSeconds:  int64(p.window.Seconds()),
		BucketSeconds:  pick[int64](r, 1, 1, 2, 3),
		VolumeBuckets:  int64(p.window.Seconds()) - 1,
		VolumeBytes:    int64(p.replica.SegmentBytes / 20),
		Pace:           pick(r, 0, 0, 40*time.Millisecond),
		BatchBytes:     pick(r, 0, 0, 1, 500),
		Payments:       pick(r, 0, 0, 0, 20),
		SharesPerShard: pick(r, 0, 0, 0, 10),
		StallAfter:     pick(r, 0, 400*time.Millisecond),
		AwaitCopy:      pick(r, 0, 0, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond),
		DiskReads:      pick(r, 0, 0, max(2, p.bursts*p.largestBurst/300)), // 2 lets some 140 expired payments a second have their answers
		RoundDivisor:   pick(r, 0, 1, 1, 4),
		NoticeSeconds:  1,
	}
	p.shard = shard.Limits{
		JournalAllowanceBytes: spread[int64](r, 1, 10_000),
		Pace:                  pick(r, 0, 0, 30*time.Millisecond),
		BacklogBytes:          pick(r, 0, 0, 0, 500*max(p.largestBurst, 10)), // 5,000 lets a shard settle some 250 payments a second
		LookupHashes:          pick(r, 0, 0, 0, 50),
		ViewHashes:            pick(r, 0, 0, 0, 5),
		ViewChunkBytes:        pick(r, 0, 1),
		CopyBytesPerSecond:    pick(r, 0, 100_000),
		ChunkHashes:           pick(r, 0, p.coins/100+1, p.coins/10+1),
		PauseTimeout:          pick(r, 0, 0, 400*time.Millisecond),
	}
	if p.shard.ViewChunkBytes != 0 { // about half of the parts then go in pieces
		p.shard.ViewPartBytes = (p.coins/p.layout.Ranges() + 1) * protocol.HashBytes
	}
}
