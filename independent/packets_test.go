package main

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"
)

// sentFromAToB sends a thousand datagrams of some size, and returns those that are under way.
func sentFromAToB(l *links, size int) (underWay []packet) {
	p := &packets{links: l}
	p.underWay[0][1] = make(chan packet, 2000)
	for range 1000 {
		k := packet{make([]byte, ipAt+size), time.Now()}
		k.bytes[protocolAt] = syscall.IPPROTO_UDP
		p.send(k, 'a', 'b')
	}
	for len(p.underWay[0][1]) > 0 {
		underWay = append(underWay, <-p.underWay[0][1])
	}
	return underWay
}

func TestPacketsMeetTheFaultsOfTheirLink(t *testing.T) {
	with := func(from, to, fault int) *links {
		l := new(links)
		l.faults[from][to][fault].Add(1)
		return l
	}
	for _, c := range []struct {
		name              string
		links             *links
		size, least, most int
	}{
		{"a cut", with(0, 1, cut), 100, 0, 0},
		{"a cut the other way", with(1, 0, cut), 100, 950, 1000},
		{"large ones in a black hole", with(0, 1, blackHole), 1400, 0, 0},
		{"small ones in a black hole", with(0, 1, blackHole), 100, 950, 1000},
		{"a thin link", with(0, 1, thin), 1400, 1, 900},
	} {
		if passed := len(sentFromAToB(c.links, c.size)); passed < c.least || passed > c.most {
			t.Errorf("%s: %d of 1000 passed", c.name, passed)
		}
	}
	sent := time.Now()
	if took := sentFromAToB(with(0, 1, late), 100)[0].due.Sub(sent); took < 320*time.Millisecond {
		t.Errorf("a late packet took %v", took)
	}
	if !slices.ContainsFunc(sentFromAToB(with(0, 1, resetting), 100), func(k packet) bool {
		return len(bytes.Trim(k.bytes[datagramAt:], "\x00")) > 0
	}) {
		t.Error("a garbled link spoiled no datagram")
	}
}
