//go:build !linux || race

package rawio

import (
	"io"
	"net"
)

func of(c *net.TCPConn) io.ReadWriter { return c }
