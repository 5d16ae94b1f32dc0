package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep.
const timerSlack = time.Millisecond

// RelaxTimers makes the process's sleeps coarser. Call it first of all, because
// it starts the program again in the same process.
//
// While any goroutine runs, the Go runtime's monitor wakes every 20 µs or so.
// Slack belongs to a thread and is inherited, so only a fresh start passes it
// to the monitor. If the system declines, the node is dearer to run but correct.
func RelaxTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if timersRelaxed() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil || !timersRelaxed() {
		return
	}
	if program, err := os.Executable(); err == nil {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func timersRelaxed() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= timerSlack
}
