package logqueue

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Unblock keeps a crash from waiting for the reader of standard output or error. Go stops every goroutine
// before it prints a panic, so a process whose pipe was full would neither work nor end.
//
// If w is one of those two files, and a pipe or a socket, a write to its own descriptor from now on fails rather than waits.
// The writer that is returned goes to the same reader, and does wait. Any other w is returned as it is.
func Unblock(w io.Writer) io.Writer {
	if w != os.Stdout && w != os.Stderr {
		return w
	}
	file := w.(*os.File)
	info, err := file.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return w
	}
	fd := int(file.Fd())
	waiting, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return w
	}
	// A failure below leaves the descriptor as it was.
	if info.Mode()&fs.ModeSocket != 0 {
		_ = unix.SetNonblock(fd, true)
	} else if own, err := unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Dup2(own, fd) // a pipe is opened anew, since other programs may share the first opening
		_ = unix.Close(own)
	}
	return os.NewFile(uintptr(waiting), file.Name())
}
