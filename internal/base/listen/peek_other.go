//go:build !linux

package listen

import "net"

// On this system no ticket is seen, so strangers are told apart by their address alone.
func deferAccept(net.Listener) {}
func peek(net.Conn) []byte     { return nil }
