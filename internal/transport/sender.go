package transport

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// The pause before dialling again doubles from the first of these to the second.
const (
	minRedialPause = 20 * time.Millisecond
	maxRedialPause = time.Second
)

// A sender keeps one route's link open, and empties its queue into it.
type sender struct {
	transport *Transport
	route
	standing atomic.Bool // the link is wanted even when there is nothing to send
	queue    *queue
	peerSeen chan struct{} // holds a token when the peer has dialled us, and so is up
	failure  string        // the last one logged
}

func newSender(t *Transport, r route) *sender {
	return &sender{transport: t, route: r, queue: newQueue(), peerSeen: make(chan struct{}, 1)}
}

// stand keeps the link open from now on.
func (s *sender) stand() {
	s.standing.Store(true)
	s.queue.signal()
}

func (s *sender) run() {
	ctx := s.transport.ctx
	for pause := minRedialPause; s.awaitNeed(ctx); pause = min(2*pause, maxRedialPause) {
		link, err := openLink(s.transport, s.route)
		if err == nil {
			pause, s.failure = minRedialPause, ""
			if link.long() {
				s.transport.readyLooseLane(s.peer)
			}
			err = s.drain(link)
		}
		s.report(err)
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-s.peerSeen:
		case <-ctx.Done():
		}
	}
}

// awaitNeed waits for a reason to dial, and returns false if the transport closes first.
func (s *sender) awaitNeed(ctx context.Context) bool {
	if !s.queue.hasFresh() && !s.standing.Load() {
		select {
		case <-s.queue.ready:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// drain writes frames until the link breaks, and returns why it did.
func (s *sender) drain(link *link) error {
	s.queue.setDraining(true)
	defer s.queue.setDraining(false)
	var frames [][]byte
	for {
		if frames = s.queue.take(frames); len(frames) > 0 {
			if err := link.send(frames); err != nil {
				link.fail(err)
				return context.Cause(link.ctx)
			}
			continue
		}
		select {
		case <-s.queue.ready:
		case <-link.ctx.Done():
			return context.Cause(link.ctx)
		}
	}
}

// report logs a failure once, however often it is repeated. A peer that is down
// is ordinary, but one that is refused needs an operator.
func (s *sender) report(err error) {
	if s.transport.ctx.Err() != nil {
		return
	}
	failure := "down"
	if isRefusal(err) {
		failure = err.Error()
	}
	switch {
	case failure == s.failure:
	case isRefusal(err):
		s.transport.complain("cannot work with a peer", "peer", s.peer, "err", err)
	default:
		s.transport.config.Log.Debug("link is down", "peer", s.peer, "lane", s.lane, "err", err)
	}
	s.failure = failure
}

// hurry ends the pause before the next dial.
func (s *sender) hurry() { nudge(s.peerSeen) }
