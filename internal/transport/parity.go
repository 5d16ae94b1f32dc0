package transport

import (
	"crypto/subtle"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/timing"
)

// A lost packet holds up its stripe for over a round trip, and so all the frames of that time. On a busy link between sites
// that happens many times a second, and it is most of the slowest payments' wait. So a frame on a payment's way is cut into
// equal pieces, one for each of some stripes, and one more stripe carries their exclusive or: the frame's parity.
// From that, the receiver rebuilds any one piece that is late. A link with a backlog sends no parity.

const (
	// Parity is sent with frames from leastParityBytes, since smaller ones seldom lose a packet, and up to mostParityBytes.
	// Larger ones would often be held up on two stripes, and come only from a cluster that has little to spare.
	leastParityBytes, mostParityBytes = 12 << 10, 256 << 10
	leastParityPackets                = 8
	// A link sends parity only while such frames come at a mean gap under quickGap, over about cadenceFrames of
	// them. That leaves out the longest batch interval, which a cluster takes when it wants to be cheap.
	quickGap, cadenceFrames = 3 * pace.ShortestInterval, 4
	// parityPieceBytes is the least that is worth a stripe of its own.
	parityPieceBytes = 3 << 10
	// maxParityPieces bounds the pieces that one parity covers.
	maxParityPieces = 10
)

// A cadence is how often a link has frames that are worth a parity.
type cadence struct {
	lastAt  time.Time
	meanGap time.Duration
	until   time.Time // all frames have a parity until then
}

// count notes such a frame. Those of one beat count as one.
func (c *cadence) count(now time.Time) {
	if gap := min(now.Sub(c.lastAt), timing.RoundTrip); gap >= pace.ShortestInterval/4 {
		c.lastAt, c.meanGap = now, c.meanGap+(gap-c.meanGap)/cadenceFrames
	}
	if c.meanGap < quickGap {
		c.until = now.Add(timing.RoundTrip)
	}
}

// parityPieces returns how many pieces to cut a frame into, or 0 if it is to have no parity. A small frame
// that follows a larger one has some too, or it could hold up the next from a stripe that is waiting.
func (l *link) parityPieces(f queued) int {
	if len(f.frame) > mostParityBytes {
		return 0
	}
	if l.worthParity(f.frame) {
		l.cadence.count(f.since)
	}
	if !f.since.Before(l.cadence.until) {
		return 0
	}
	return min(max(len(f.frame)/parityPieceBytes, 1), lanes[l.lane].readyStripes-1, maxParityPieces)
}

// worthParity reports whether payments wait for a frame, and it has many packets to lose on a long path.
func (l *link) worthParity(frame []byte) bool {
	kind := protocol.KindOf(frame)
	if len(frame) < leastParityBytes || kind != protocol.KindRaftLog && kind != protocol.KindSubmit && kind != protocol.KindOrders {
		return false
	}
	if config := &l.transport.config; config.Cluster.Relayed() { // the kernel cannot see past a relay
		return l.peer.Site != config.Self.Site
	}
	path := l.transport.gauge(l.openStripes()[0].socket.Conn)
	return path.roundTrip >= longPath && len(frame) >= leastParityPackets*path.packetBytes
}

// sendWithParity writes a frame and its parity, unless it is to have none, or too few stripes can send at once.
func (l *link) sendWithParity(f queued) (sent bool, err error) {
	pieces := l.parityPieces(f)
	if pieces == 0 {
		return false, nil
	}
	size := (len(f.frame) + pieces - 1) / pieces
	stripes := l.withRoom(pieces+1, min(size, creditBytes))
	if len(stripes) <= pieces {
		l.widen(pieces+1, pieces+1)
		return false, nil
	}
	buffer, sum := buffers.Get().(*[]byte), buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	defer buffers.Put(sum)
	*sum = append((*sum)[:0], make([]byte, size)...)
	parity := piece{sequence: l.sequence, toFollow: len(f.frame), body: *sum, parity: true, sum: f.sum}
	for rest := f.frame; len(rest) > 0; stripes = stripes[1:] {
		body := rest[:min(size, len(rest))]
		rest = rest[len(body):]
		subtle.XORBytes(parity.body, parity.body, body)
		*buffer = piece{sequence: l.sequence, toFollow: len(rest), body: body, sum: f.sum}.append((*buffer)[:0])
		if l.sequence++; err == nil {
			err = stripes[0].write(*buffer)
		}
	}
	if *buffer = parity.append((*buffer)[:0]); err == nil {
		err = stripes[0].write(*buffer)
	}
	return true, err
}

// withRoom returns up to n stripes that can each send some bytes at once. Those beyond the ready ones are for a backlog.
func (l *link) withRoom(n, bytes int) (found []*stripe) {
	stripes := l.openStripes()
	for _, s := range stripes[:min(len(stripes), lanes[l.lane].readyStripes)] {
		if len(found) < n && l.transport.gauge(s.socket.Conn).roomBytes >= bytes {
			found = append(found, s)
		}
	}
	return found
}

// covers returns how many pieces a parity is of.
func (p piece) covers() int { return (p.toFollow + len(p.body) - 1) / len(p.body) }

// keepParity keeps one whose frame is unfinished.
func (r *receiver) keepParity(p piece) {
	if _, repeated := r.parities[p.sequence]; !repeated && (p.sequence == r.first || p.sequence > r.next) {
		r.parities[p.sequence] = p
		r.earlyBytes += len(p.body) + frameCostBytes
	}
}

func (r *receiver) dropParity(sequence uint64) {
	if p, kept := r.parities[sequence]; kept {
		delete(r.parities, sequence)
		r.earlyBytes -= len(p.body) + frameCostBytes
	}
}

// rebuild makes the piece that is next, if its frame's parity and all its other pieces have come.
// A peer whose pieces do not add up only spoils its own frame, which is checked like any other.
func (r *receiver) rebuild() (_ piece, rebuilt bool) {
	parity, kept := r.parities[r.first]
	if !kept || len(r.parts) >= parity.covers() {
		return piece{}, false
	}
	others := r.parts[:len(r.parts):len(r.parts)]
	for sequence := r.next + 1; len(others) < parity.covers()-1; sequence++ {
		later, came := r.early[sequence]
		if !came {
			return piece{}, false
		}
		others = append(others, later.body)
	}
	r.dropParity(r.first)
	for _, other := range others {
		subtle.XORBytes(parity.body, parity.body, other)
	}
	left := parity.toFollow - len(r.parts)*len(parity.body)
	size := min(left, len(parity.body))
	return piece{sequence: r.next, toFollow: left - size, body: parity.body[:size], sum: parity.sum}, true
}
