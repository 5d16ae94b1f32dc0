// Package rawio reads and writes sockets without telling Go's scheduler.
//
// Go's sockets never block in the kernel, but the scheduler treats each call as if it might,
// and wakes its monitor thread to watch. For a node that sleeps between frames, waking that
// thread costs more than the call does.
package rawio

import (
	"io"
	"net"
	"syscall"
)

// A conn is a socket of the system's.
type conn interface {
	io.ReadWriter
	syscall.Conn
}

// Of returns what to read and write in place of c. Deadlines, Close and errors are as for c.
func Of(c net.Conn) io.ReadWriter {
	if tcp, ok := c.(*net.TCPConn); ok {
		return of(tcp)
	}
	return c
}
