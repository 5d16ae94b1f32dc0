package client

import (
	"context"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlySpareConnectionsAskForBBR(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	// congestion sets a connection's algorithm if it can, and returns the one in use.
	congestion := func(conn net.Conn, set string) (name string) {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		raw.Control(func(fd uintptr) {
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, set)
			name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
		return strings.TrimRight(name, "\x00")
	}
	var dialled net.Conn
	dial := dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		dialled = conn
		if err == nil && (congestion(conn, "bbr") != "bbr" || congestion(conn, "reno") != "reno") {
			t.Skip("this system does not offer BBR")
		}
		return conn, err
	})
	for spare, want := range map[bool]string{false: "reno", true: "bbr"} {
		conn, err := dial(context.WithValue(t.Context(), distant{}, spare), "tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if got := congestion(dialled, "none"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		conn.Close()
	}
}
