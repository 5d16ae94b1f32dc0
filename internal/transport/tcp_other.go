//go:build !linux

package transport

import "net"

// Other systems serve for trials on one machine, where no peer vanishes without
// a reset and one connection is enough.

func tune(net.Conn)             {}
func tuneListener(net.Listener) {}
func probeWhileIdle(net.Conn)   {}

func kernelGauge(net.Conn) reading { return reading{roomBytes: maxPieceBytes} }

func tuneOutlet(*net.UDPConn)    {}
func tunePort(*net.UDPConn) bool { return false }
