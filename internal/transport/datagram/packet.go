package datagram

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxPacketBytes is what TCP puts in a packet on an ordinary network.
	MaxPacketBytes = 1448
	// A block's packets fit in one system call, which takes up to 64 KiB.
	dataPackets, parityPackets = 40, 5

	// headerBytes holds the ID, the block's length (2), its data and parity packets (1 each), the packet's place (1), and whether it asks for a report (1).
	headerBytes   = idBytes + 6
	overheadBytes = headerBytes + numberBytes + sealBytes
	maxBodyBytes  = MaxPacketBytes - overheadBytes
)

// A shape says how a block is cut into packets of one size. A poll is a block of no bytes, in one packet, that asks for a report.
type shape struct {
	length, data, parity int
	asks                 bool
}

// shapeFor gives a block enough parity to survive about 999 times in 1,000, if each packet is lost by itself with some chance.
func shapeFor(length, packetBytes int, loss float64) shape {
	if length == 0 {
		return shape{data: 1, asks: true}
	}
	body := packetBytes - overheadBytes
	data := (length + body - 1) / body
	expected := float64(data) * loss
	return shape{length: length, data: data, parity: min(1+int(expected+4*math.Sqrt(expected)), parityPackets, data+1)}
}

func (s shape) packets() int   { return s.data + s.parity }
func (s shape) bodyBytes() int { return (s.length + s.data - 1) / s.data }

func (s shape) appendHeader(dst []byte, id ID, place int) []byte {
	dst = append(binary.BigEndian.AppendUint16(append(dst, id[:]...), uint16(s.length)), byte(s.data), byte(s.parity), byte(place), 0)
	if s.asks {
		dst[len(dst)-1] = 1
	}
	return dst
}

// A Packet is one that has been received, and has yet to be authenticated.
type Packet struct {
	ID ID
	shape
	place int
	bytes []byte
}

// Cut takes the first packet off what one read has brought. It reports false if that is malformed, or there is none.
func Cut(train []byte) (p Packet, rest []byte, ok bool) {
	if len(train) < overheadBytes {
		return p, nil, false
	}
	h := train[idBytes:]
	p = Packet{ID: ID(train), shape: shape{int(binary.BigEndian.Uint16(h)), int(h[2]), int(h[3]), h[5] == 1}, place: int(h[4])}
	if p.data < 1 || p.data > dataPackets || p.parity > parityPackets || p.place >= p.packets() || p.length == 0 && p.packets() > 1 {
		return p, nil, false
	}
	size := overheadBytes + p.bodyBytes()
	if size > min(len(train), MaxPacketBytes) {
		return p, nil, false
	}
	p.bytes = train[:size]
	return p, train[size:], true
}

// A sheet has room for the bodies of a block's packets, one after another.
type sheet struct {
	bytes  [(dataPackets + parityPackets) * maxBodyBytes]byte
	bodies [dataPackets + parityPackets][]byte
}

var sheets = sync.Pool{New: func() any { return new(sheet) }}

// cut returns the place of each body.
func (t *sheet) cut(s shape) [][]byte {
	size := s.bodyBytes()
	for i := range s.packets() {
		t.bodies[i] = t.bytes[i*size:][:size:size]
	}
	return t.bodies[:s.packets()]
}

var coders [dataPackets + 1][parityPackets + 1]struct {
	sync.Once
	reedsolomon.Encoder
}

// coder returns the code of a shape that has parity. All goroutines share it.
func (s shape) coder() reedsolomon.Encoder {
	c := &coders[s.data][s.parity]
	c.Do(func() {
		c.Encoder = must(reedsolomon.New(s.data, s.parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
	})
	return c.Encoder
}
