package main

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

const sites = "abcde"

// roundTrips are the milliseconds between the sites.
var roundTrips = [5][5]time.Duration{
	{0, 40, 50, 60, 80},
	{40, 0, 40, 55, 70},
	{50, 40, 0, 45, 60},
	{60, 55, 45, 0, 40},
	{80, 70, 60, 40, 0},
}

// links relays all traffic between sites, with their delay. A partition holds the bytes, as TCP would, with no reset.
type links struct {
	ctx   context.Context
	sides atomic.Pointer[[]string]
}

// partition lets only the sites of one side reach each other. With no sides, it heals.
func (l *links) partition(sides ...string) { l.sides.Store(&sides) }

func (l *links) cut(a, b byte) bool {
	if sides := l.sides.Load(); sides != nil {
		for _, side := range *sides {
			if (strings.IndexByte(side, a) < 0) != (strings.IndexByte(side, b) < 0) {
				return true
			}
		}
	}
	return false
}

// open returns the port by which a site reaches a node elsewhere.
func (l *links) open(from byte, to node) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(l.ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", net.JoinHostPort(to.host, to.peerPort))
			if err != nil {
				near.Close()
				continue
			}
			go l.relay(near, far, from, to.site)
			go l.relay(far, near, from, to.site)
		}
	}()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	return port, err
}

func (l *links) relay(source, sink net.Conn, a, b byte) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for {
			n, err := source.Read(buffer)
			if err != nil {
				return
			}
			delay := roundTrips[a-'a'][b-'a'] * time.Millisecond / 2
			chunks <- chunk{append([]byte(nil), buffer[:n]...), time.Now().Add(delay)}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		for l.cut(a, b) && sleep(l.ctx, 20*time.Millisecond) {
		}
		if _, err := sink.Write(c.bytes); err != nil {
			source.Close()
		}
	}
	sink.Close()
}
