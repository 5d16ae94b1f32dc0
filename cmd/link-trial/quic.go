package main

import (
	"context"
	"encoding/binary"
	"io"

	"github.com/quic-go/quic-go"

	"kestrel.example/kestrel/internal/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// openQUIC carries frames from site a to site b on one stream, with windows too large to be the limit.
func openQUIC(c *cluster.Cluster, self, peer protocol.Node, deliver func([]byte)) (send func([]byte)) {
	const windowBytes = 32 << 20
	config := &quic.Config{
		InitialStreamReceiveWindow: windowBytes, MaxStreamReceiveWindow: windowBytes,
		InitialConnectionReceiveWindow: windowBytes, MaxConnectionReceiveWindow: windowBytes,
	}
	ctx, credential, server := context.Background(), must(c.NodeCredential(self)), c.Nodes[self.At(1)]
	frames := make(chan []byte, 512)
	go func() {
		if self.Site == 0 {
			secure := credential.ClientConfigFor(peer)
			secure.NextProtos = []string{"trial"}
			stream := must(must(quic.DialAddr(ctx, server.Address(server.PeerPort), secure, config)).OpenUniStream())
			for frame := range frames {
				stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
			}
		}
		secure := credential.ServerConfig()
		secure.NextProtos = []string{"trial"}
		listener := must(quic.ListenAddr(cluster.Endpoint{}.Address(server.PeerPort), secure, config))
		stream := must(must(listener.Accept(ctx)).AcceptUniStream(ctx))
		for size := uint32(0); binary.Read(stream, binary.BigEndian, &size) == nil; {
			frame := make([]byte, size)
			if _, err := io.ReadFull(stream, frame); err == nil {
				deliver(frame)
			}
		}
	}()
	return func(frame []byte) {
		select {
		case frames <- frame:
		default:
		}
	}
}
