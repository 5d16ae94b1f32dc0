package listen

import (
	"net"
	"syscall"
)

// peekBytes holds the first packet of any TLS handshake.
const peekBytes = 2048

func control(socket any, do func(descriptor int)) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { do(int(descriptor)) }) // fails only once the socket is closed
	}
}

// deferAccept leaves each connection with the kernel until its first bytes have come. Without that,
// a flood from the same address could displace it before its ticket had been seen.
func deferAccept(l net.Listener) {
	control(l, func(descriptor int) {
		_ = syscall.SetsockoptInt(descriptor, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, int(deferTime.Seconds()))
	})
}

// peek returns the bytes that have come so far, and leaves them to be read.
func peek(c net.Conn) (first []byte) {
	control(c, func(descriptor int) {
		buffer := make([]byte, peekBytes)
		n, _, _ := syscall.Recvfrom(descriptor, buffer, syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		first = buffer[:max(n, 0)]
	})
	return first
}
