//go:build !linux

package client

import "net"

// keepWarm does nothing on this system.
func keepWarm(*net.TCPConn) {}
