package transport

import (
	"cmp"
	"net"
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
)

// tune makes the kernel notice a peer that has vanished, even while the
// connection is idle if probe is set.
func tune(c net.Conn, probe bool) error {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	return cmp.Or(
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: probe, Idle: time.Second, Interval: time.Second}),
		control(tcp, func(fd int) error {
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds()))
		}),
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

func control(tcp *net.TCPConn, use func(fd int) error) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var useErr error
	err = raw.Control(func(fd uintptr) { useErr = use(int(fd)) })
	return cmp.Or(err, useErr)
}
