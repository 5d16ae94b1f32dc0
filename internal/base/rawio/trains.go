package rawio

import (
	"io"
	"net"
	"slices"
)

// Trains reads single packets from a connected UDP socket, and writes many at once. One goroutine at a time may write.
type Trains struct {
	io.Reader
	conn   *net.UDPConn
	singly bool // the system cannot cut a train into packets
}

// TrainsOf returns the way to use a socket.
func TrainsOf(c *net.UDPConn) *Trains { return &Trains{Reader: of(c), conn: c} }

// Write sends packets of one size, which lie one after another. Any of them may be lost.
func (t *Trains) Write(train []byte, packetBytes int) {
	if t.singly = t.singly || !writeTrain(t.conn, train, packetBytes); t.singly {
		for packet := range slices.Chunk(train, packetBytes) {
			writeTrain(t.conn, packet, packetBytes)
		}
	}
}
