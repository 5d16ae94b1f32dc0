//go:build !linux

package bbr

import "net"

// Use asks for BBR, which only Linux has.
func Use(*net.TCPConn) {}

func restartIf(*net.TCPConn, func(path) bool) bool { return true }
