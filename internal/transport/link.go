package transport

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// maxStripes bounds the connections of one link. A leader's log needs a few;
// the rest are for the worst case: 1% loss, 1,500-byte packets and no BBR.
var maxStripes = [protocol.Lanes]int{protocol.Urgent: 1, protocol.Ordered: 48, protocol.Loose: 8, protocol.Bulk: 16}

// readyStripes are opened ahead of need on a long path. A new leader has a second's
// backlog to send at once, and each doubling of the stripes costs three round trips.
var readyStripes = [protocol.Lanes]int{protocol.Ordered: 6, protocol.Loose: 2}

const (
	// minWriteBytes is the least room in a window that is worth a write.
	minWriteBytes = 1 << 10
	// roomPoll is how often a link whose windows are all full looks again.
	roomPoll = 2 * time.Millisecond
)

// A link is the sending end of one lane's connections to one peer. Only its
// sender's goroutine may use it.
type link struct {
	transport *Transport
	route
	id   uint64          // tells the receiver which stripes belong together
	ctx  context.Context // ends when the link breaks
	fail context.CancelCauseFunc

	stripes  []*stripe
	dialling int
	dialled  chan *stripe // the results of dials in progress: nil for a failure
	sequence uint64       // of the next piece
}

// A stripe is one connection of a link.
type stripe struct {
	*conn
	room func() int // how many bytes it can send at once; nil on a short path
}

func openLink(t *Transport, r route) (*link, error) {
	l := &link{transport: t, route: r, id: rand.Uint64(), dialled: make(chan *stripe, maxStripes[r.lane])}
	l.ctx, l.fail = context.WithCancelCause(t.ctx)
	first, err := l.dial(false)
	if err != nil {
		l.fail(err)
		return nil, err
	}
	l.stripes = []*stripe{first}
	if l.long() {
		l.widen(readyStripes[r.lane] - 1)
	}
	return l, nil
}

// long reports whether the path is too long for one connection to fill.
func (l *link) long() bool { return l.stripes[0].room != nil }

// dial opens a stripe, which lasts as long as the link. It may be called from any goroutine.
func (l *link) dial(joins bool) (*stripe, error) {
	c, err := l.transport.connect(l.ctx, l.peer, hello{lane: l.lane, link: l.id, joins: joins})
	if err != nil {
		return nil, err
	}
	l.transport.running.Go(func() {
		// The peer sends nothing more, so this returns when the connection ends.
		_, err := c.Read(make([]byte, 1))
		l.fail(cmp.Or(err, errors.New("the peer wrote to a link that only we may write to")))
	})
	return &stripe{c, l.transport.gauge(c.socket.Conn)}, nil
}

// send writes frames in as few writes as the stripes' windows allow.
func (l *link) send(frames [][]byte) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for offset := 0; len(frames) > 0; {
		stripe, room, err := l.choose()
		if err != nil {
			return err
		}
		batch := (*buffer)[:0]
		for len(frames) > 0 && len(batch)+pieceHeaderBytes < room {
			frame := frames[0]
			end := min(len(frame), offset+room-len(batch)-pieceHeaderBytes)
			batch = piece{l.sequence, len(frame) - end, frame[offset:end]}.append(batch)
			l.sequence++
			if offset = end; end == len(frame) {
				frames, offset = frames[1:], 0
			}
		}
		*buffer = batch
		if err := stripe.writeAtOnce(batch); err != nil {
			return err
		}
	}
	return nil
}

// choose waits for a stripe that can send at once, and says how much. Bytes left
// in a full stripe would hold up all later ones, on every stripe.
//
// It takes the first that has room, not the emptiest. TCP sees a loss when later
// packets arrive, so a few busy stripes recover sooner than many quiet ones.
func (l *link) choose() (*stripe, int, error) {
	if !l.long() || maxStripes[l.lane] == 1 {
		return l.stripes[0], maxPieceBytes, nil
	}
	for {
		for _, stripe := range l.stripes {
			if room := stripe.room(); room >= minWriteBytes {
				return stripe, min(room, maxPieceBytes), nil
			}
		}
		l.widen(len(l.stripes))
		select {
		case stripe := <-l.dialled:
			l.dialling--
			if stripe != nil && stripe.room != nil {
				l.stripes = append(l.stripes, stripe)
			}
		case <-time.After(roomPoll):
		case <-l.ctx.Done():
			return nil, 0, l.ctx.Err()
		}
	}
}

// widen starts to dial more stripes, unless some are being dialled.
func (l *link) widen(more int) {
	if l.dialling > 0 || more <= 0 {
		return
	}
	l.dialling = min(more, maxStripes[l.lane]-len(l.stripes))
	for range l.dialling {
		l.transport.running.Go(func() {
			stripe, err := l.dial(true)
			if err != nil {
				time.Sleep(minRedialPause)
			}
			l.dialled <- stripe
		})
	}
}
