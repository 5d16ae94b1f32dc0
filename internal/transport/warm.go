package transport

import (
	"math"
	"sync/atomic"

	"kestrel.example/kestrel/internal/protocol"
)

// A connection that has carried nothing sends ten packets in its first round trip, and twice as many in each of the next.
// A failover cannot spare those round trips. So a busy node pads the links that it keeps ready for one, once, and BBR
// remembers the window. Each write of padding fills the window and no more, so no frame waits behind it in the kernel.
const (
	// paddingSequence marks a piece that is no part of any frame.
	paddingSequence = math.MaxUint64
	// warmStripes is how many of a link's stripes are padded, and warmRounds how often each, unless it has room for warmBytes sooner.
	warmStripes = 4
	warmRounds  = 5
	warmBytes   = maxPieceBytes
	// Padding is at most one byte for each trafficPerPadding that a node sends of payments, or is sent of the log.
	// So a shard's leader, which sends most, adds none.
	trafficPerPadding = 2
	// leastPaddingBytes must be earned in one [watchInterval], so a quiet node sends none either.
	leastPaddingBytes = 8 << 10
)

var zeros [warmBytes]byte

// A padding is how many bytes of it a node may send. That is negative after a write of more than was left.
type padding struct{ bytes atomic.Int64 }

func (p *padding) earn(frame []byte) { p.bytes.Add(int64(len(frame) / trafficPerPadding)) }

// spend has as many cold links padded as the traffic since the last call pays for.
func (p *padding) spend(senders []*sender) {
	left := p.bytes.Swap(0)
	if left < leastPaddingBytes {
		p.bytes.Add(min(left, 0))
		return
	}
	for _, s := range senders {
		if l := s.link.Load(); l != nil && left > 0 {
			for _, stripe := range l.coldStripes() {
				if r := l.transport.gauge(stripe.socket.Conn); r.roomBytes >= warmBytes {
					stripe.paddings.Store(warmRounds)
				} else if r.unackBytes == 0 && r.roomBytes >= minWriteBytes {
					stripe.toPad.Store(int32(r.roomBytes))
					left -= int64(r.roomBytes)
					nudge(l.padDue)
				}
			}
		}
	}
	p.bytes.Add(min(left, 0))
}

// coldStripes returns those that have yet to be padded, if the link is one that a failover would fill.
func (l *link) coldStripes() (cold []*stripe) {
	busy := l.lane == protocol.Ordered || l.lane == protocol.Loose && l.wanted.Load() >= warmStripes
	if !busy || l.mostKept < warmStripes { // or its path is short
		return nil
	}
	stripes := l.openStripes()
	for _, s := range stripes[:min(len(stripes), warmStripes)] {
		if s.paddings.Load() < warmRounds {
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
