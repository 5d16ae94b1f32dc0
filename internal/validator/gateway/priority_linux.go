package gateway

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// workerNiceness gives a worker about a thirtieth as much of a contested core as an ordinary thread. Its work is only
// a tenth of what a payment costs. So with a ninth it would let in more than the replicas can carry, and starve their leaders.
const workerNiceness = 15

// lowerPriority adds workerNiceness to the calling goroutine, for the rest of its life.
// If the system declines, overload costs more but every answer is the same.
func lowerPriority() {
	runtime.LockOSThread()      // on Linux, priority belongs to a thread
	const self, rawZero = 0, 20 // the system call returns 20 less the niceness
	if raw, err := unix.Getpriority(unix.PRIO_PROCESS, self); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, self, rawZero-raw+workerNiceness)
	}
}
