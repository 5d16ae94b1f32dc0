package datagram

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// A path is full if each packet that was timed for queueLasts has met a queue of over fullQueue. A shorter queue is that of
	// one beat's frames, and a shorter spell is that of a host which has lost its processor. A coordinator's windows keep a full link's queue
	// at little more than fullQueue.
	fullQueue, queueLasts = 25 * time.Millisecond, 3 * timing.RoundTrip / 2
	// It is also full if it keeps losing over one packet in lossWeight, as behind a router with little room. It may lose lossAllowance more, in bursts.
	lossWeight, lossAllowance = 40, 96
	// A block that fails twice counts as so many more lost packets.
	failureWeight = lossAllowance / 4
	// A full path is left to TCP for a rest. Polls show whether a queue is still there, but say little about losses.
	restAfterQueue, restAfterLosses = timing.Failover, 5 * timing.Failover

	// The window begins at minWindowBytes, and doubles in each round trip that fills half of it and meets no queue.
	minWindowBytes, maxWindowBytes = 64 << 10, 4 << 20
	// The share of packets that are lost is an average over about lossHorizon of them, which begins at firstLoss.
	lossHorizon, firstLoss = 2000, 0.003
)

// A path is what a sender has learnt of the way to its receiver.
type path struct {
	least       time.Duration // round trip
	leastThere  time.Duration // what a packet that met no queue would seem to take
	clear       bool          // it may be given blocks
	restUntil   time.Time
	queuedSince time.Time // zero unless the last trip showed a queue
	lossScore   int
	loss        float64
	windowBytes int
}

// rest leaves the path to TCP for at least some time.
func (p *path) rest(now time.Time, length time.Duration) {
	if p.clear, p.windowBytes = false, minWindowBytes; now.Add(length).After(p.restUntil) {
		p.restUntil = now.Add(length)
	}
}

// noteTrip takes the time that a packet took there and back, and what it seemed to take there, by two clocks that differ.
//
// Only the queue on the way there counts, since a leader's full link also delays its reports to all who send to it. That queue is no
// less than nothing, and no more than the round trip's. So each trip bounds the difference of the clocks, however they drift.
func (p *path) noteTrip(now time.Time, roundTrip, there time.Duration) {
	p.least = min(p.least, roundTrip)
	p.leastThere = min(max(p.leastThere, there-(roundTrip-p.least)), there)
	switch {
	case there-p.leastThere <= fullQueue:
		p.queuedSince, p.clear = time.Time{}, !now.Before(p.restUntil)
	case p.queuedSince.IsZero():
		p.queuedSince = now
	case now.Sub(p.queuedSince) >= queueLasts:
		p.rest(now, restAfterQueue)
	}
}

// notePackets takes the number of packets that a report is the first to cover, and how many of them were lost.
func (p *path) notePackets(now time.Time, sent, lost int) {
	p.loss += (float64(lost) - p.loss*float64(sent)) / float64(max(lossHorizon, sent))
	p.score(now, lossWeight*lost-sent)
}

func (p *path) score(now time.Time, change int) {
	if p.lossScore = max(p.lossScore+change, 0); p.lossScore > lossWeight*lossAllowance {
		p.lossScore = 0
		p.rest(now, restAfterLosses)
	}
}

// noteTaken takes the size of a block that has arrived, and the bytes that were in flight when it was reported.
func (p *path) noteTaken(bytes, flyingBytes int) {
	if p.clear && p.queuedSince.IsZero() && flyingBytes >= p.windowBytes/2 {
		p.windowBytes = min(p.windowBytes+bytes, maxWindowBytes)
	}
}
