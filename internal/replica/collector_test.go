package replica

import "runtime"

// These tests keep little and allocate much, so the collector would take a quarter of their time.
// The ballast, which is never touched, makes it wait for more garbage. Nobody reads a profile of the heap here.
var ballast = make([]byte, 128<<20)

func init() {
	runtime.MemProfileRate = 0
	runtime.KeepAlive(ballast)
}
