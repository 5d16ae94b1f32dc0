package h2

import "time"

// A connection's window bounds the bytes that it may have sent, and that no handler has read. Thousands of connections can each
// have the protocol's initial one. A connection that uses most of that within a second is given a wide one, until it has long ceased to.
const (
	busyBytes  = initialWindowBytes * 3 / 4
	busyWithin = time.Second
	wideFor    = time.Minute
)

type window struct {
	size   int // that is aimed at
	open   int // what the peer may still send
	unread int

	recent        int // bytes since recentFrom
	recentFrom    time.Time
	busyAt        time.Time
	releaseMemory func() // is set while open and unread together may be more than a narrow window
}

func (w *window) giveUp() {
	if w.releaseMemory != nil {
		w.releaseMemory()
		w.releaseMemory = nil
	}
}

// spendWindow reports whether the peer was allowed to send a frame of data.
func (c *conn) spendWindow(bytes int) bool {
	w, now := &c.window, c.heardAt
	if w.open -= bytes; w.open < 0 {
		return false
	}
	if now.Sub(w.recentFrom) > busyWithin {
		w.recent, w.recentFrom = 0, now
	}
	if w.recent += bytes; w.recent >= busyBytes {
		allowed := w.releaseMemory != nil
		if w.recent, w.busyAt = 0, now; !allowed {
			w.releaseMemory, allowed = c.Widen(c.ctx)
		}
		if allowed {
			w.size = c.WideWindowBytes
		}
	} else if now.Sub(w.busyAt) > wideFor {
		w.size = initialWindowBytes
	}
	return true
}

// renewWindow lets the peer send what has been read or dropped. A window narrows by not being renewed.
func (c *conn) renewWindow() {
	w := &c.window
	if more := renewal(w.size, w.open, w.unread); more > 0 {
		w.open += more
		_ = c.out.framer.WriteWindowUpdate(0, uint32(more))
	}
	if w.size == initialWindowBytes && w.open+w.unread <= w.size {
		w.giveUp()
	}
}

func (s *stream) renewWindow() {
	if more := renewal(s.conn.WideWindowBytes, s.open, s.unread.bytes); more > 0 && !s.whole && s.readError == nil {
		s.open += more
		_ = s.conn.out.framer.WriteWindowUpdate(s.id, uint32(more))
	}
}

// renewal returns by how much to open a window now, if by anything. It waits for a good part, unless the peer is running out.
func renewal(size, open, unread int) int {
	if more := size - open - unread; more >= size/8 || more >= open {
		return more
	}
	return 0
}
