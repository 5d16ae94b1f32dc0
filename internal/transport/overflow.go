package transport

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

// More stripes help a link whose windows are small. On a path that is full they only fight, and BBR does not heed the losses, so heartbeats are lost too.
// So a link that overflows a queue gets one ceiling on the bytes in flight on all its stripes, and opens no more of them while that holds it back.
const (
	// The queue overflows if most stripes meet it, and a look finds that leastResent packets, and one in overflowShare, were sent again.
	leastResent, overflowShare = 8, 20
	// The ceiling then falls by a third. Each other look raises it by ceilingStep, and by half if it finds no queue, until it has no effect.
	ceilingStep, leastCeiling, mostCeiling = 4 << 10, 32 << 10, 16 << 20
)

// A ceiling bounds the bytes that a link's stripes have in flight. Its zero value allows any number.
type ceiling struct {
	bytes atomic.Int64

	// Only the transport's watcher uses these.
	look     look
	justFell bool // so the next look sees losses from before that
}

// A look sums up the readings of the stripes in use.
type look struct {
	stripes, queued, unackBytes int
	sentBytes                   int // since the last look, with those of datagrams
	packets                     packets
	leastTrip                   time.Duration
}

// note takes the reading of each stripe in use, oldest first, and its counts at the last look. It reports whether the stripe meets a queue.
// One that was opened behind a queue cannot tell that by itself.
func (c *ceiling) note(r reading, before packets) (queued bool) {
	l := &c.look
	if l.stripes++; l.stripes == 1 || r.leastTrip < l.leastTrip {
		l.leastTrip = r.leastTrip
	}
	l.unackBytes += r.unackBytes
	c.noteSent(r, before)
	l.packets.sent += r.packets.sent - before.sent
	l.packets.resent += r.packets.resent - before.resent
	if queued = r.roundTrip > l.leastTrip*3/2+longPath; queued {
		l.queued++
	}
	return queued
}

// noteSent takes the reading of an outlet, whose load the stripes are about to take over if the path is full.
func (c *ceiling) noteSent(r reading, before packets) {
	c.look.sentBytes += int(r.packets.sent-before.sent) * r.packetBytes
}

// judge ends a look.
func (c *ceiling) judge() {
	l, bytes := c.look, int(c.bytes.Load())
	queued := 2*l.queued > l.stripes
	falls := queued && !c.justFell && l.packets.resent >= leastResent && overflowShare*l.packets.resent > l.packets.sent
	switch used := max(l.unackBytes, l.sentBytes); { // a look lasts about a round trip, and may fall between two beats
	case falls:
		bytes = max(min(cmp.Or(bytes, used), used)*2/3, leastCeiling)
	case bytes == 0 || bytes >= mostCeiling:
		bytes = 0
	case queued:
		bytes += ceilingStep
	default:
		bytes += ceilingStep + bytes/2
	}
	c.bytes.Store(int64(bytes))
	c.look, c.justFell = look{}, falls
}

// headroom returns how many more bytes the link's ceiling lets its stripes take.
func (l *link) headroom() int {
	bytes := int(l.ceiling.bytes.Load())
	if bytes == 0 {
		return math.MaxInt
	}
	for _, s := range l.openStripes() {
		if s.watched.Load() {
			bytes -= l.transport.gauge(s.socket.Conn).unackBytes
		}
	}
	return bytes
}
