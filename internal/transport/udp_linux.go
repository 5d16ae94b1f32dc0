package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// The kernel keeps up to datagramBufferBytes of a socket's datagrams. With less than leastPortBytes, a node that lost its processor for
// a moment would lose more packets than parity saves.
const datagramBufferBytes, leastPortBytes = 4 << 20, 2 << 20

func tuneOutlet(c *net.UDPConn) { setOption(c, unix.SOL_SOCKET, unix.SO_SNDBUF, datagramBufferBytes) }

// tunePort lets one read bring a whole block, and reports whether the port is fit for use.
func tunePort(c *net.UDPConn) (fit bool) {
	setOption(c, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_ = control(c, func(fd int) error { fit = grantsPortBuffer(fd); return nil })
	return fit
}

func grantsPortBuffer(fd int) bool {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, datagramBufferBytes)
	granted, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return granted/2 >= leastPortBytes // the kernel doubles what it grants, for its own records
}
