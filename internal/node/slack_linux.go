package node

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep.
const timerSlack = time.Millisecond

// RelaxTimers makes the process's sleeps coarser.
//
// While any goroutine runs, the Go runtime's monitor wakes every 20 µs or so. Slack belongs to a thread,
// and later threads inherit it. If the system declines, the node is dearer to run but correct.
func RelaxTimers() {
	if _, _, err := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); err != unix.ENOTSUP {
		return
	}
	// A program that was built with cgo lacks that call. This way reaches other threads only with CAP_SYS_NICE.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), strconv.AppendInt(nil, timerSlack.Nanoseconds(), 10), 0)
	}
}
