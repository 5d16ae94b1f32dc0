package transport

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A connection that has carried nothing sends ten packets in its first round trip, and twice as many in each of the next.
// Neither a failover nor a step in the load can spare those. So a node that is busy, or rated to be, pads the links that it keeps ready, once, and BBR
// remembers the window. Each write of padding fills the window and no more, so no frame waits behind it in the kernel.
// It would wait behind it in the router of a full link, so a node whose own traffic meets a queue pads nothing.
const (
	// paddingSequence marks a piece that is no part of any frame.
	paddingSequence = math.MaxUint64
	// warmStripes is how many of a link's stripes are padded, and warmRounds how often each, unless it has room for warmBytes sooner.
	warmStripes = 4
	warmRounds  = 5
	warmBytes   = maxPieceBytes
	// replyRounds is enough for answers and votes, which are far smaller than what they reply to.
	replyRounds = 3
	// Under load, padding is at most one byte for each trafficPerPadding that a node sends of payments, or is sent of the log.
	// So a shard's leader, which sends most, adds none.
	trafficPerPadding = 2
	// leastPaddingBytes must be earned in one [watchInterval], so a quiet node with a low rating sends none either.
	leastPaddingBytes = 8 << 10
	// Padding that no traffic has paid for begins with firstBurstBytes at once, and yields to a queue of over mostPaddingQueue.
	firstBurstBytes, mostPaddingQueue = 64 << 10, 10 * time.Millisecond
	// The site's link is full if most stripes in use have a queue of over fullQueue, and for fullLooks more, which outlast the lull after an overflow.
	fullQueue, fullLooks = 2 * mostPaddingQueue, int(timing.Failover / watchInterval)
)

var zeros [warmBytes]byte

// A padding is how many bytes of it a node may send.
type padding struct {
	earned, sent atomic.Int64 // bytes of traffic since the last call of spend: that earn padding, and that the node sent

	// Only the transport's watcher uses these.
	debt       int       // after a write of more than was left
	burstBytes int       // the most that the rating may have it send at once
	unjudged   []*stripe // whose padding has yet to show whether it met a queue
	queued     int       // stripes in use that this look has found with a queue, less those with none
	paused     int       // looks for which the link still counts as full
}

// note takes the reading of a stripe that is in use. One within the site says nothing of its link.
func (p *padding) note(r reading) {
	if r.leastTrip < longPath {
		return
	} else if r.roundTrip-r.leastTrip > fullQueue {
		p.queued++
	} else {
		p.queued--
	}
}

// linkIsFull ends a look, since the last of which the node has sent so many bytes. A quiet node has too few round trips to go by.
func (p *padding) linkIsFull(sent int) bool {
	if p.paused = max(p.paused-1, 0); p.queued > 0 && sent >= leastPaddingBytes {
		p.paused = fullLooks
	}
	p.queued = 0
	return p.paused > 0
}

// spend has as many cold stripes padded as the traffic since the last call pays for, or else the part of the node's rated traffic that did not come.
// It reports whether padding is under way, or is held back by a full link.
func (p *padding) spend(t *Transport, senders []*sender) (underWay bool) {
	earned, sent, rated, spent := int(p.earned.Swap(0)), int(p.sent.Swap(0)), t.ratedBytes(watchInterval), p.debt
	paid := earned / trafficPerPadding
	most := max(paid, rated-earned-sent)
	if p.linkIsFull(sent) || most < leastPaddingBytes {
		return p.paused > 0
	}
	p.adjustBurst(t, rated)
	for _, checkers := range [...]bool{false, true} { // those come last, since a site seldom loses both of its own
		for _, sender := range senders {
			l := sender.link.Load()
			if l == nil || spent >= most || sender.checks.Load() != checkers {
				continue
			}
			for _, s := range l.coldStripes() {
				underWay = true
				if r := t.gauge(s.socket.Conn); r.roomBytes >= warmBytes {
					s.paddings.Store(warmRounds)
				} else if r.unackBytes == 0 && r.roomBytes >= minWriteBytes && spent-p.debt+r.roomBytes <= max(p.burstBytes, paid) {
					s.toPad.Store(int32(r.roomBytes))
					spent, p.unjudged = spent+r.roomBytes, append(p.unjudged, s)
					nudge(l.padDue)
				}
			}
		}
	}
	p.debt = max(spent-most, 0)
	return underWay || spent > 0 || len(p.unjudged) > 0
}

// adjustBurst keeps a rating that is too high from filling the link. Bursts shrink when they meet a queue, and otherwise grow.
func (p *padding) adjustBurst(t *Transport, ratedBytes int) {
	queued := 0 // stripes, less those that met none
	p.unjudged = slices.DeleteFunc(p.unjudged, func(s *stripe) bool {
		r := t.gauge(s.socket.Conn)
		if r.roundTrip-r.leastTrip > mostPaddingQueue {
			queued++
		} else if r.unackBytes == 0 {
			queued--
		}
		return r.unackBytes == 0
	})
	if queued > 0 {
		p.burstBytes /= 4
	} else {
		p.burstBytes = min(p.burstBytes*3/2+leastPaddingBytes, max(ratedBytes, warmBytes))
	}
}

// coldStripes returns those that have yet to be padded, if the link is one that a failover would fill.
func (l *link) coldStripes() (cold []*stripe) {
	busy := l.lane == protocol.Ordered || l.lane == protocol.Loose && l.wanted.Load() >= warmStripes
	stripes := l.openStripes()
	if !busy || min(l.mostKept, len(stripes)) < warmStripes { // or its path is short, or slow to open them
		return nil
	}
	rounds := int32(warmRounds)
	if self := l.transport.config.Self; protocol.KindAnswers.Allowed(self, l.peer) || protocol.KindVotes.Allowed(self, l.peer) {
		rounds = replyRounds
	}
	for _, s := range stripes[:warmStripes] {
		if s.paddings.Load() < rounds {
			cold = append(cold, s)
		}
	}
	return cold
}

// pad writes the padding that is due, unless frames wait.
func (l *link) pad() error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for _, s := range l.openStripes() {
		if bytes := int(s.toPad.Swap(0)); bytes > 0 && l.queue.waitingBytes() == 0 {
			s.paddings.Add(1)
			*buffer = piece{sequence: paddingSequence, body: zeros[:bytes-pieceHeaderBytes]}.append((*buffer)[:0])
			if err := s.write(*buffer); err != nil {
				return err
			}
		}
	}
	return nil
}
