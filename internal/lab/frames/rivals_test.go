//go:build privileged

package frames

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/reedsolomon"
	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/base/bbr"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

var rival = flag.String("rival", "", "in place of the transport: copies, stripes or quic")

// A rivalLink is one direction between two nodes.
type rivalLink struct {
	*testing.B
	cluster  *cluster.Cluster
	from, to protocol.Node
	deliver  func(protocol.Node, []byte)
}

func (l rivalLink) open() (send func([]byte)) {
	switch *rival {
	case "copies":
		return l.striped(1, 8)
	case "stripes":
		return l.striped(4, 20)
	}
	return l.quic()
}

func (l rivalLink) ends() (address string, client, server *tls.Config) {
	endpoint := l.cluster.Endpoint(l.to)
	client, server = must(l.cluster.NodeCredential(l.from)).ClientConfigFor(l.to), must(l.cluster.NodeCredential(l.to)).ServerConfig()
	client.DynamicRecordSizingDisabled, client.NextProtos, server.NextProtos = true, []string{"frames"}, []string{"frames"}
	return endpoint.Address(endpoint.PeerPort), client, server
}

// striped cuts each frame into some parts and one of parity, and gives those to its connections in turn. With one part, that is a copy.
func (l rivalLink) striped(parts, connections int) func([]byte) {
	address, client, server := l.ends()
	coder := must(reedsolomon.New(parts, 1, reedsolomon.WithFastOneParityMatrix(), reedsolomon.WithMaxGoroutines(1)))
	listener := must(net.Listen("tcp", address))
	l.Cleanup(func() { listener.Close() })
	var mu sync.Mutex
	held, have, next := map[uint32][][]byte{}, map[uint32]int{}, uint32(0)
	read := func(c io.Reader) {
		for header := make([]byte, 9); ; {
			if _, err := io.ReadFull(c, header); err != nil {
				return
			}
			n, body := binary.BigEndian.Uint32(header), make([]byte, binary.BigEndian.Uint32(header[4:]))
			if _, err := io.ReadFull(c, body); err != nil {
				return
			}
			mu.Lock()
			if n >= next {
				if held[n] == nil {
					held[n] = make([][]byte, parts+1)
				}
				held[n][header[8]], have[n] = body, have[n]+1
			}
			for ; have[next] >= parts; next++ {
				must(0, coder.ReconstructData(held[next]))
				l.deliver(l.from, bytes.Join(held[next][:parts], nil))
				delete(held, next)
			}
			mu.Unlock()
		}
	}
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			c.(*net.TCPConn).SetReadBuffer(1 << 20)
			go read(tls.Server(c, server))
		}
	}()
	queues := make([]chan []byte, connections)
	for i := range queues {
		queues[i] = make(chan []byte, 4096)
		go func() {
			raw := must(l.cluster.Dialer(l.from)(l.Context(), "tcp", address)).(*net.TCPConn)
			defer raw.Close()
			raw.SetLinger(0)
			bbr.Use(raw)
			must(raw.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, 40_000) })
			socket := &heldConn{Conn: bbr.Restarting(raw)}
			c := tls.Client(socket, client)
			must(0, c.Handshake())
			socket.held = bufio.NewWriterSize(socket.Conn, 256<<10)
			for ctx := l.Context(); ctx.Err() == nil; {
				select {
				case part := <-queues[i]:
					c.Write(part)
					socket.held.Flush()
				case <-ctx.Done():
				}
			}
		}()
	}
	sent, turn := uint32(0), 0
	return func(frame []byte) {
		shards := must(coder.Split(frame[:len(frame):len(frame)]))
		must(0, coder.Encode(shards))
		for i, shard := range shards {
			header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, sent), uint32(len(shard)))
			queues[turn%connections] <- append(append(header, byte(i)), shard...)
			turn++
		}
		sent++
	}
}

// A heldConn gathers TLS records into one write.
type heldConn struct {
	net.Conn
	held *bufio.Writer
}

func (c *heldConn) Write(b []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(b)
	}
	return c.Conn.Write(b)
}

// quic gives each frame a stream of its own, so that none waits for another.
func (l rivalLink) quic() func([]byte) {
	address, client, server := l.ends()
	config := &quic.Config{
		MaxIncomingUniStreams: 10_000, InitialStreamReceiveWindow: 1 << 20, InitialConnectionReceiveWindow: 32 << 20, MaxConnectionReceiveWindow: 32 << 20,
		InitialPacketSize: 1452, KeepAlivePeriod: time.Second,
	}
	far := must(net.ListenPacket("udp4", address))
	listener := must(quic.Listen(far, server, config))
	near := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	named := &net.UDPAddr{IP: net.IPv4(10, byte(l.from.Role), byte(l.from.Group), byte(l.from.Site)+1), Port: l.cluster.Endpoint(l.to).PeerPort}
	dialled := sync.OnceValue(func() *quic.Conn { return must(quic.Dial(context.Background(), near, named, client, config)) })
	go dialled()
	l.Cleanup(func() { dialled().CloseWithError(0, ""); listener.Close(); far.Close(); near.Close() })
	go func() {
		c, err := listener.Accept(context.Background())
		for err == nil {
			var stream *quic.ReceiveStream
			if stream, err = c.AcceptUniStream(context.Background()); err == nil {
				go func() {
					if frame, err := io.ReadAll(stream); err == nil {
						l.deliver(l.from, frame)
					}
				}()
			}
		}
	}()
	turns := make(chan struct{}, 8) // a sender that is behind would otherwise share its window among all frames, and finish none
	return func(frame []byte) {
		go func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			if stream, err := dialled().OpenUniStream(); err == nil {
				stream.Write(frame)
				stream.Close()
			}
		}()
	}
}
