package datagram

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// A path is full if every round trip for queueLasts has been over fullQueue longer than its least. A shorter queue is that of
	// one beat's frames, and a shorter spell is that of a host which has lost its processor.
	fullQueue, queueLasts = 30 * time.Millisecond, timing.RoundTrip
	// It is also full if it keeps losing over one packet in lossWeight, as behind a router with little room. It may lose lossAllowance more, in bursts.
	lossWeight, lossAllowance = 40, 96
	// A block that fails twice counts as so many more lost packets.
	failureWeight = lossAllowance / 4
	// A full path is left to TCP for a rest. Polls show whether a queue is still there, but say little about losses.
	restAfterQueue, restAfterLosses = timing.Failover, 5 * timing.Failover

	// The window begins at minWindowBytes, and doubles in each round trip that fills half of it and meets no queue.
	minWindowBytes, maxWindowBytes = 64 << 10, 4 << 20
	// The share of packets that are lost is an average over about lossHorizon of them, which begins at firstLoss.
	lossHorizon, firstLoss = 2000, 0.01
)

// A path is what a sender has learnt of the way to its receiver.
type path struct {
	least       time.Duration // round trip
	clear       bool          // it may be given blocks
	restUntil   time.Time
	queuedSince time.Time // zero unless the last round trip showed a queue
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

func (p *path) noteRoundTrip(now time.Time, took time.Duration) {
	switch p.least = min(p.least, took); {
	case took-p.least <= fullQueue:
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
