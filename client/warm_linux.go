package client

import (
	"net"

	"golang.org/x/sys/unix"
)

// keepWarm asks for BBR, which remembers a path's capacity while a connection is idle, and does
// not take random loss for congestion. If the system declines, a failover only takes longer.
func keepWarm(conn *net.TCPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	}
}
