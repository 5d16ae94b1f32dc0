package main

import (
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
)

// relayed returns the two ends of a connection from site a to site b.
func relayed(t *testing.T, l *links, caller func(net.Conn) byte) (a, b net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	port, err := l.open(l.ctx, "127.0.0.1:0", listener.Addr().String(), 'b', caller)
	if err == nil {
		a, err = net.Dial("tcp", node{Host: "127.0.0.1"}.address(port))
	}
	if err == nil {
		b, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

func arrives(from, to net.Conn, bytes int, within time.Duration) bool {
	_, _ = from.Write(make([]byte, bytes))
	_ = to.SetReadDeadline(time.Now().Add(within))
	_, err := io.ReadFull(to, make([]byte, bytes))
	return err == nil
}

func TestAFaultHoldsOneDirectionUntilItIsRepaired(t *testing.T) {
	for _, fault := range []int{cut, blackHole} {
		l := &links{ctx: t.Context()}
		a, b := relayed(t, l, func(net.Conn) byte { return 'a' })
		l.faults[0][1][fault].Add(1)
		if arrives(a, b, 2000, 300*time.Millisecond) || !arrives(b, a, 2000, time.Minute) {
			t.Errorf("fault %d did not hold just one direction", fault)
		}
		if l.faults[0][1][fault].Add(-1); !arrives(a, b, 2000, time.Minute) {
			t.Errorf("fault %d outlasted its repair", fault)
		}
	}
}

func TestAConnectionIsTracedToItsProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("local clusters need Linux")
	}
	relayed(t, &links{ctx: t.Context()}, func(c net.Conn) byte {
		socket, err := farSocket(c)
		if err != nil || !slices.Contains(openFiles(os.Getpid()), socket) {
			t.Errorf("the far end is %q: %v", socket, err)
		}
		return 'a'
	})
}

func TestAShutGateHoldsBytesUntilItOpens(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	var shut gate
	shut.Store(true)
	g := gated{near, t.Context(), &shut}
	go func() { _, _ = g.Write([]byte{0}) }()
	received := func(within time.Duration) bool {
		_ = far.SetReadDeadline(time.Now().Add(within))
		_, err := far.Read([]byte{0})
		return err == nil
	}
	if received(300 * time.Millisecond) {
		t.Error("a byte passed a shut gate")
	}
	if shut.Store(false); !received(time.Minute) {
		t.Error("an open gate held a byte")
	}
}
