package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)); err == nil {
		far, err = l.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAWriteLargerThanTheKernelsBuffersArrivesWhole(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		defer near.Close()
		if n, err := Of(near).Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if got, err := io.ReadAll(Of(far)); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes: %v", len(got), err)
	}
}

func TestErrorsAreThoseOfTheConnection(t *testing.T) {
	near, far := pair(t)
	near.SetDeadline(time.Now().Add(50 * time.Millisecond))
	buffer := make([]byte, 32<<20)
	if n, err := Of(near).Write(buffer); n == len(buffer) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("to a peer that does not read, wrote %d bytes: %v", n, err)
	}
	if _, err := Of(near).Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after the deadline: %v", err)
	}
	near.SetDeadline(time.Time{})
	far.Close() // with bytes unread, which resets the connection
	if _, err := Of(near).Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after a reset: %v", err)
	}
	if _, err := Of(far).Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
