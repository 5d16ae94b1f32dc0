package transport

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// silenceLimit is how long a peer's kernel may leave data or probes
	// unacknowledged. It allows for three losses in a row, or two of probes.
	silenceLimit = 2500 * time.Millisecond
	// shortPath is a round trip over which one connection's window is never the limit.
	shortPath = 5 * time.Millisecond
	// maxUnacknowledgedBytes keeps a stripe within the kernel's send buffer. A
	// write that blocked there would keep the link from using its other stripes.
	maxUnacknowledgedBytes = 1 << 20
	// lossPatience is how much longer than a round trip the kernel waits before it
	// sends a packet again. Its default of 200 ms is more than a whole payment takes.
	lossPatience = 40 * time.Millisecond
	// ackDelay is how long an acknowledgement may be held back. It is well within
	// lossPatience, or the peer would take the delay for a loss.
	ackDelay = 20 * time.Millisecond
)

// tuneListener gives each connection its full receive window from the start, and
// quick acknowledgements. Left alone, a window opens only with use, over several round
// trips, and a new leader's links have had no use. A system that allows less grants
// what it can, and links make do with more stripes.
func tuneListener(l net.Listener) {
	if tcp, ok := l.(*net.TCPListener); ok {
		setOption(tcp, unix.SOL_SOCKET, unix.SO_RCVBUF, maxUnacknowledgedBytes)
		setOption(tcp, unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(ackDelay.Microseconds())) // from Linux 6.15
	}
}

// tune makes the kernel resend a lost packet soon, and notice a peer that has
// vanished. If probe is set, it notices even while the connection is idle.
func tune(c net.Conn, probe bool) error {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	setOption(tcp, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(lossPatience.Microseconds())) // from Linux 6.15
	return cmp.Or(
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: probe, Idle: time.Second, Interval: time.Second}),
		setOption(tcp, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds())),
	)
}

// kernelGauge implements [Transport.gauge] by asking the kernel, and readies
// a connection for a long path if it is on one.
func kernelGauge(c net.Conn) func() int {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	if info, err := tcpInfo(tcp); err != nil || time.Duration(info.Min_rtt)*time.Microsecond < shortPath {
		return nil
	}
	// BBR does not take random loss for congestion. Where the system does not
	// offer it, the call fails, and the link makes do with more stripes.
	control(tcp, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	return func() int {
		info, err := tcpInfo(tcp)
		if err != nil {
			return 0 // closed, and so the link is breaking
		}
		return room(info)
	}
}

// room returns how many bytes of plain text fit in both the congestion window
// and the receiver's.
func room(info *unix.TCPInfo) int {
	inFlight := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
	window := maxUnacknowledgedBytes
	if info.Snd_wnd > 0 { // kernels before 5.4 don't say
		window = min(window, int(info.Snd_wnd))
	}
	unacknowledged := int(int64(info.Bytes_sent - info.Bytes_retrans - info.Bytes_acked))
	bytes := min((int(info.Snd_cwnd)-inFlight)*int(info.Snd_mss), window-unacknowledged)
	const tlsRecordBytes, tlsOverheadBytes = 16 << 10, 22
	return bytes - int(info.Notsent_bytes) - (bytes/tlsRecordBytes+1)*tlsOverheadBytes
}

func tcpInfo(tcp *net.TCPConn) (info *unix.TCPInfo, err error) {
	err = control(tcp, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

func setOption(socket syscall.Conn, level, option, value int) error {
	return control(socket, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(socket syscall.Conn, use func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var useErr error
	err = raw.Control(func(fd uintptr) { useErr = use(int(fd)) })
	return cmp.Or(err, useErr)
}
