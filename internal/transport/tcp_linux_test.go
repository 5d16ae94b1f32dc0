package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRoomIsTheSmallestWindow(t *testing.T) {
	for what, test := range map[string]struct {
		info unix.TCPInfo
		want int // before TLS takes its share
	}{
		"idle":                  {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 1 << 20}, 10_000},
		"recovering":            {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Unacked: 12, Sacked: 4, Lost: 1, Retrans: 1}, 2000},
		"waiting to be paced":   {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 1 << 20, Notsent_bytes: 7000}, 3000},
		"on a short path":       {unix.TCPInfo{Snd_cwnd: 2, Snd_mss: 1000, Snd_wnd: 1 << 20, Unacked: 2, Rtt: 1000}, 8000},
		"not being read":        {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Notsent_bytes: 10}, 0},
		"held by the receiver":  {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 5000, Bytes_sent: 9000, Bytes_retrans: 1000, Bytes_acked: 7000}, 4000},
		"near its send buffer":  {unix.TCPInfo{Snd_cwnd: 100, Snd_mss: 60_000, Snd_wnd: 8 << 20, Bytes_sent: maxUnacknowledgedBytes - 500}, 500},
		"with its SYN answered": {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 5000, Bytes_acked: 1}, 5000},
	} {
		if got := room(&test.info); got >= test.want || got < test.want-50 {
			t.Errorf("%s: room for %d bytes, want just under %d", what, got, test.want)
		}
	}
}

func TestAnUnusedConnectionHasAWideWindow(t *testing.T) {
	bufferBytes := func(tune func(net.Listener)) (size int) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		tune(listener)
		defer must(net.Dial("tcp", listener.Addr().String())).Close()
		accepted := must(listener.Accept())
		defer accepted.Close()
		control(accepted.(*net.TCPConn), func(fd int) error {
			size = must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF))
			return nil
		})
		return size
	}
	if plain, tuned := bufferBytes(func(net.Listener) {}), bufferBytes(tuneListener); tuned <= plain && tuned < maxUnacknowledgedBytes {
		t.Errorf("it starts with a buffer of %d bytes, and had %d untuned", tuned, plain)
	}
}

// Bug 470: padding waits for this, and the kernel's counts made it -1.
func TestAnIdleConnectionHasNothingInFlight(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	c := must(net.Dial("tcp", listener.Addr().String()))
	defer c.Close()
	if r := kernelGauge(c); r.unackBytes != 0 || r.roomBytes < minWriteBytes {
		t.Errorf("the kernel says %+v", r)
	}
}
