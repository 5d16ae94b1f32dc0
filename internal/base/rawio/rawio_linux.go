// The race detector learns from the ordinary calls that a write comes before its read.

//go:build !race

package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

type socket struct{ raw syscall.RawConn }

func of(c conn) io.ReadWriter {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	return socket{raw}
}

func (s socket) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = call(syscall.SYS_READ, fd, b)
		return errno != syscall.EAGAIN
	})
	if err = errorOf("read", err, errno); n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s socket) Write(b []byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) bool {
		for errno = 0; written < len(b) && errno == 0; {
			var n int
			n, errno = call(syscall.SYS_WRITE, fd, b[written:])
			written += n
		}
		return errno != syscall.EAGAIN
	})
	return written, errorOf("write", err, errno)
}

func call(trap, fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		switch n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b))); errno {
		case 0:
			return int(n), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// errorOf prefers the error that ended a wait for the socket to that of the last call.
func errorOf(op string, waitErr error, errno syscall.Errno) error {
	if waitErr != nil || errno == 0 {
		return waitErr
	}
	return &net.OpError{Op: op, Net: "tcp", Err: os.NewSyscallError(op, errno)}
}
