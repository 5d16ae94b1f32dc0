//go:build !linux

package transport

import "net"

// Other systems serve for trials on one machine, where no peer vanishes without
// a reset and one connection is enough.

func tune(net.Conn, bool) error { return nil }

func kernelGauge(net.Conn) func() int { return nil }

func tuneListener(net.Listener) {}
