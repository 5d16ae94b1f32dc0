package bbr

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// usedConn returns a connection that has carried some bytes with a congestion control, and has none on their way.
func usedConn(t *testing.T, name string) *net.TCPConn {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	if control(near, func(fd int) { choose(fd, name) }); stateOf(near).name != name {
		t.Skipf("this system does not allow %s", name)
	}
	for range 20 { // each echo acknowledges what it answers
		for _, step := range [][2]net.Conn{{near, far}, {far, near}} {
			if _, err := step[0].Write(make([]byte, burstBytes)); err != nil {
				t.Fatal(err)
			}
			if _, err := io.CopyN(io.Discard, step[1], burstBytes); err != nil {
				t.Fatal(err)
			}
		}
	}
	return near
}

type state struct {
	name     string
	window   uint32
	measured bool // BBR has an estimate of the path's capacity
}

func stateOf(c *net.TCPConn) (s state) {
	control(c, func(fd int) {
		info, _ := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		own, _ := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		s = state{chosen(fd), info.Snd_cwnd, own != nil && own.Bw_lo|own.Bw_hi != 0}
	})
	return s
}

func TestARestartKeepsTheWindow(t *testing.T) {
	c := usedConn(t, "bbr")
	before := stateOf(c)
	new(Restarter).BeforeWrite(c, burstBytes-1)
	(&Restarter{last: time.Now().Add(time.Hour)}).BeforeWrite(c, burstBytes)
	if got := stateOf(c); got != before || !got.measured {
		t.Fatalf("a small write, or one too soon, left %+v of %+v", got, before)
	}
	restartIf(c, func(path) bool { return true })
	if got, want := stateOf(c), (state{"bbr", before.window, false}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnotherCongestionControlIsLeftAlone(t *testing.T) {
	c := usedConn(t, "reno")
	before := stateOf(c)
	restartIf(c, func(path) bool { return true })
	if got := stateOf(c); got != before {
		t.Errorf("got %+v, want %+v", got, before)
	}
}
