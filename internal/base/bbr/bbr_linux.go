package bbr

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/base/rawio"
)

// stateOpen is the kernel's TCP_CA_Open: no packet seems to be lost.
const stateOpen = 0

// Use asks for BBR. If the system declines, that costs only speed.
func Use(c *net.TCPConn) { control(c, func(fd int) { choose(fd, "bbr") }) }

// restartIf restarts BBR if the connection's path passes a test, and reports whether it passed.
func restartIf(c *net.TCPConn, test func(path) bool) (passed bool) {
	control(c, func(fd int) {
		info, err := rawio.TCPInfo(fd)
		passed = err == nil && test(path{
			roundTrip: time.Duration(info.Rtt) * time.Microsecond, leastRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			window: int(info.Snd_cwnd), recovering: info.Ca_state != stateOpen,
		})
		if passed && chosen(fd) == "bbr" {
			choose(fd, "reno") // which every system allows. The kernel ignores a request for what is in use already.
			choose(fd, "bbr")
		}
	})
	return passed
}

func choose(fd int, name string) {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func chosen(fd int) string {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

// control calls use unless the connection is closed, which its next write will report.
func control(c *net.TCPConn, use func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
