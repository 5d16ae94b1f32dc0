package transport

import (
	"context"
	"slices"
	"time"
)

// watch starts to dial a replacement when the link is stuck, and stops if it comes
// unstuck first. So a path that is only slow loses nothing, and one that heals is
// used at once, and not when TCP next tries it. It reports whether any bytes are still to be acknowledged.
func (l *link) watch() (awaiting bool) {
	if o := l.outlet; o != nil {
		r := o.reading()
		l.ceiling.noteSent(r, o.counted)
		l.transport.leaks[l.peer.Site].count(&o.counted, r)
	}
	switch stuck := l.stuck(); {
	case !stuck && l.stopReplacing != nil:
		l.stopReplacing()
		l.stopReplacing = nil
	case stuck && l.stopReplacing == nil:
		var ctx context.Context
		ctx, l.stopReplacing = context.WithCancel(l.ctx)
		l.transport.running.Go(func() { l.replace(ctx) })
	}
	return slices.ContainsFunc(l.openStripes(), func(s *stripe) bool { return s.watched.Load() })
}

// stuck looks at the stripes that are in use, and also notes their lost packets and their queues.
func (l *link) stuck() bool {
	defer l.ceiling.judge()
	return slices.ContainsFunc(l.openStripes(), func(s *stripe) bool {
		if !s.watched.Swap(false) {
			return false
		}
		r := l.transport.gauge(s.socket.Conn)
		if r.unackBytes > 0 {
			s.watched.Store(true)
		}
		if l.ceiling.note(r, s.counted) {
			r.flowing = false
		}
		l.transport.leaks[l.peer.Site].count(&s.counted, r)
		l.transport.padding.note(r)
		return r.stuck
	})
}

func (l *link) replace(ctx context.Context) {
	for ctx.Err() == nil {
		c, err := l.reach(ctx, func() time.Duration { return quickDialInterval })
		if err != nil {
			continue
		}
		stuck := slices.ContainsFunc(l.openStripes(), func(s *stripe) bool { return l.transport.gauge(s.socket.Conn).stuck })
		l.mu.Lock()
		if stuck && ctx.Err() == nil {
			l.successor = c
			l.end(errStuck)
		} else {
			c.abort()
		}
		l.mu.Unlock()
	}
}

// replacement returns the connection, if any, that takes the place of a link that has ended.
func (l *link) replacement() *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.successor
}
