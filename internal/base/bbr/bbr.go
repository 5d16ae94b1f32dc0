// Package bbr fits BBR, the congestion control that does not take random loss for congestion, to traffic that comes in bursts.
//
// BBR is made for long transfers. After its first phase it paces at about the average rate, so a batch takes a whole interval
// to leave, and a backlog hardly shrinks. Every ten seconds it also cuts its window to four packets for 200 ms, to measure the
// round trip. In its first phase it does neither, and sends a window in a third of a round trip.
//
// So we put it back in that phase from time to time, which leaves its window as it is. While a path shows a queue or a loss,
// BBR is left to slow down as usual. On a connection that does not use BBR, nothing here has any effect.
package bbr

import (
	"net"
	"time"
)

const (
	// restartEvery is about the soonest that BBR leaves its first phase, which takes it three round trips.
	restartEvery = 250 * time.Millisecond
	// A connection is restarted after longestRun even if its round trip seems long, since that may be old news. It comes well before BBR's pause.
	longestRun = 5 * time.Second
	// A write of less than burstBytes leaves at once in any phase.
	burstBytes = 4 << 10
	// pauseWindow is BBR's window during its pause, in packets. A restart would make it forget the one that it had before.
	pauseWindow = 4
	// A round trip shows a queue if it is over half as long again as the least, and leastQueue more.
	leastQueue = 5 * time.Millisecond
)

// A path is what the kernel knows of a connection.
type path struct {
	roundTrip, leastRoundTrip time.Duration
	window                    int // in packets
	recovering                bool
}

func (p path) allowsRestart(sinceLast time.Duration) bool {
	queued := p.roundTrip > p.leastRoundTrip*3/2+leastQueue
	return !p.recovering && p.window > pauseWindow && (!queued || sinceLast >= longestRun)
}

// A Restarter looks after one connection. Its zero value is ready, and it is for one goroutine at a time.
type Restarter struct{ last time.Time }

// BeforeWrite restarts the connection's BBR, if that is due.
func (r *Restarter) BeforeWrite(c net.Conn, bytes int) {
	tcp, ok := c.(*net.TCPConn)
	if !ok || bytes < burstBytes {
		return
	}
	if since := time.Since(r.last); since >= restartEvery && restartIf(tcp, func(p path) bool { return p.allowsRestart(since) }) {
		r.last = time.Now()
	}
}

// Restarting returns a connection that has a [Restarter] of its own. One goroutine at a time may write to it.
func Restarting(c net.Conn) net.Conn { return &restarting{Conn: c} }

type restarting struct {
	net.Conn
	restarter Restarter
}

func (c *restarting) Write(b []byte) (int, error) {
	c.restarter.BeforeWrite(c.Conn, len(b))
	return c.Conn.Write(b)
}
