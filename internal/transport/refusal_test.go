package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// intrude connects to a node as a careless or hostile peer would, and sends some bytes.
func (b *testbed) intrude(config *tls.Config, to protocol.Node, data ...[]byte) net.Conn {
	raw := must(net.Dial("tcp", b.listeners[to].Addr().String()))
	b.Cleanup(func() { raw.Close() })
	raw.SetDeadline(time.Now().Add(patience))
	conn := tls.Client(raw, config)
	conn.Write(slices.Concat(data...)) // the node may have hung up already
	return conn
}

func (b *testbed) configOf(from, to protocol.Node) *tls.Config {
	return must(b.cluster.NodeCredential(from)).ClientConfigFor(to)
}

func (b *testbed) hello() hello {
	return hello{version: protocol.Version, genesis: b.cluster.Genesis.Digest()}
}

// expectRefusal checks that a node hangs up, having delivered nothing.
func (p *peer) expectRefusal(conn net.Conn, what string) {
	p.t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		p.t.Fatalf("%s: the connection stayed open", what)
	}
	if len(p.received) > 0 {
		p.t.Fatalf("%s: frame %.12x was delivered", what, (<-p.received).frame)
	}
}

func whole(frame ...byte) []byte { return piece{body: frame, sum: sumOf(frame)}.append(nil) }

func header(sequence uint64, toFollow, size uint32) []byte {
	lengths := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, sequence), toFollow), size)
	return binary.BigEndian.AppendUint32(lengths, 0) // and no checksum
}

// TestOnlyCoordinatorsCanMakeMoney does not rest on the table of kinds, as the test above does.
func TestOnlyCoordinatorsCanMakeMoney(t *testing.T) {
	b := newTestbed(t)
	shard := b.start(shardA)
	orders, entry := whole(byte(protocol.KindOrders)), whole(byte(protocol.KindRaftLog))
	send := func(from protocol.Node, frame []byte) net.Conn {
		return b.intrude(b.configOf(from, shardA), shardA, b.hello().encode(), frame)
	}
	shard.expectRefusal(send(validatorA, orders), "orders from a validator")
	shard.expectRefusal(send(shardB, orders), "orders from a shard")
	shard.expectRefusal(send(coordinatorA.At(1), entry), "an entry from a coordinator")
	shard.expectRefusal(send(protocol.Node{Role: protocol.Shard, Group: 1, Site: 1}, entry), "an entry from another shard")
	send(coordinatorA, orders)
	shard.expect(coordinatorA, []byte{byte(protocol.KindOrders)})
}

func TestStrangersAreRefused(t *testing.T) {
	b := newTestbed(t)
	shard := b.start(shardA)
	authority := must(pki.LoadAuthority(b.cluster.AuthorityPath()))
	presenting := func(credential *pki.Credential) *tls.Config {
		config := b.configOf(coordinatorA, shardA)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &credential.ClientConfig().Certificates[0], nil
		}
		return config
	}
	anonymous, outdated := b.configOf(coordinatorA, shardA), b.configOf(coordinatorA, shardA)
	anonymous.Certificates = nil
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for what, config := range map[string]*tls.Config{
		"no certificate":               anonymous,
		"TLS 1.2":                      outdated,
		"another authority":            presenting(must(must(pki.NewAuthority("other")).Issue(protocol.Coordinator, coordinatorA.String()))),
		"a provider named like a node": presenting(must(authority.Issue(protocol.Provider, coordinatorA.String()))),
		"a shard named like a node":    presenting(must(authority.Issue(protocol.Shard, coordinatorA.String()))),
		"an operator":                  presenting(must(b.cluster.Credential(protocol.Operator, ""))),
		"a node that is not listed":    presenting(must(authority.Issue(protocol.Coordinator, "coordinator-9-a"))),
	} {
		shard.expectRefusal(b.intrude(config, shardA, b.hello().encode(), whole(byte(protocol.KindOrders))), what)
	}
	b.intrude(presenting(must(authority.Issue(protocol.Coordinator, coordinatorA.String()))), shardA, b.hello().encode(), whole(byte(protocol.KindOrders)))
	shard.expect(coordinatorA, []byte{byte(protocol.KindOrders)})
}

// amongStrangers floods a peer's port, and then has send deliver a frame that needs a new link.
func amongStrangers(t *testing.T, send func(from, to *peer, frame []byte)) {
	b := newTestbed(t)
	from, to := b.start(shardA, dialsAhead(shardB)), b.start(shardB)
	from.Send(shardB, numbered(protocol.KindRaftLog, 0, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 0, 100))
	open := from.sender(route{shardB, protocol.Ordered}).link.Load()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	const strangers = 2 * maxStrangers
	for range strangers {
		c := must(net.Dial("tcp", b.listeners[shardB].Addr().String()))
		defer c.Close()
		c.Write([]byte{22, 3, 1, 0, 4, 1, 0, 0xff, 0xff}) // the start of a ClientHello of 64 KiB
	}
	send(from, to, numbered(protocol.KindRaftBulk, 1, 100))
	if open.ctx.Err() != nil {
		t.Error("strangers ended an open link")
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > strangers*(16<<10) {
		t.Errorf("each stranger cost %d bytes", (after.TotalAlloc-before.TotalAlloc)/strangers)
	}
}

func TestBadHellosAreRefused(t *testing.T) {
	b := newTestbed(t)
	shard := b.start(shardA)
	for what, spoil := range map[string]func(*hello){
		"another version":        func(h *hello) { h.version++ },
		"another genesis":        func(h *hello) { h.genesis[31]++ },
		"no such lane":           func(h *hello) { h.lane = protocol.Lanes },
		"joining a missing link": func(h *hello) { h.joins = true },
	} {
		h := b.hello()
		spoil(&h)
		shard.expectRefusal(b.intrude(b.configOf(shardB, shardA), shardA, h.encode(), whole(byte(protocol.KindRaftLog))), what)
	}
	shard.expectLog("run the same release on both")
}

func TestBothEndsExplainADifferentGenesis(t *testing.T) {
	b := newTestbed(t)
	from := b.start(shardA, dialsAhead(shardB), func(t *Transport) { t.genesis[0]++ })
	to := b.start(shardB)
	from.expectLog("give both the same cluster file")
	to.expectLog("give both the same cluster file")
}

func TestAnotherNodeAtTheAddressIsNotSentTo(t *testing.T) {
	b := newTestbed(t)
	b.listeners[shardB.At(2)] = b.listeners[shardB]
	from, impostor := b.start(shardA), b.start(shardB.At(2))
	from.Send(shardB, []byte{byte(protocol.KindRaftLog)})
	from.expectLog("not shard-0-b")
	if len(impostor.received) > 0 {
		t.Error("shard-0-c got a frame meant for shard-0-b")
	}
}

func TestBadFramesCloseTheLinkAndCostLittle(t *testing.T) {
	b := newTestbed(t)
	shard := b.start(shardA)
	log := []byte{byte(protocol.KindRaftLog)}
	for what, test := range map[string]struct {
		stream    []byte
		truncated bool
	}{
		"an empty frame":      {stream: header(0, 0, 0)},
		"a huge piece":        {stream: header(0, 0, 1<<32-1)},
		"a piece a byte over": {stream: header(0, 0, maxPieceBytes+1)},
		"a frame a byte over": {stream: slices.Concat(header(0, protocol.MaxFrameBytes, 1), log)},
		"a length that wraps": {stream: slices.Concat(header(0, 1<<32-1, 1), log)},
		"a change of length":  {stream: slices.Concat(header(0, 5, 1), log, header(1, 0, 1), log)},
		"half a header":       {header(0, 0, 1)[:9], true},
		"half a piece":        {slices.Concat(header(0, 0, 2), log), true},
		"the start of 16 MiB": {slices.Concat(header(0, protocol.MaxFrameBytes-1, 1), log), true},
	} {
		var before, after runtime.MemStats
		config := b.configOf(shardB, shardA)
		runtime.ReadMemStats(&before)
		conn := b.intrude(config, shardA, b.hello().encode(), test.stream)
		if test.truncated {
			conn.(*tls.Conn).CloseWrite()
		}
		shard.expectRefusal(conn, what)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 2<<20 {
			t.Errorf("%s: %d bytes were allocated", what, after.TotalAlloc-before.TotalAlloc)
		}
	}
}

func FuzzHello(f *testing.F) {
	f.Add(hello{version: protocol.Version, lane: protocol.Bulk, link: 7, joins: true}.encode())
	f.Add([]byte{0, 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := readHello(bytes.NewReader(data), [32]byte{})
		if err != nil {
			return
		}
		if again, err := readHello(bytes.NewReader(h.encode()), [32]byte{}); err != nil || again != h || h.lane >= protocol.Lanes {
			t.Fatalf("%x was read as %+v", data, h)
		}
	})
}

func FuzzPieces(f *testing.F) {
	log := []byte{byte(protocol.KindRaftLog), 1, 2}
	f.Add(whole(log...))
	twice := sumOf(append(log, log...))
	f.Add(piece{0, 3, log, twice, nil}.append(piece{2, 0, log, sumOf(log), nil}.append(piece{1, 0, log, twice, nil}.append(nil))))
	f.Add(piece{0, 6, make([]byte, 3), twice, nil}.append(piece{1, 0, log, twice, nil}.append(nil)))
	f.Add(whole(byte(protocol.KindOrders)))
	f.Add(whole(standingBy...))
	f.Add(whole(append(standBy, 255)...))
	node := newTransport(Config{Cluster: newTestbed(f).cluster, Self: shardA})
	node.stop() // it takes the notices out, and must not dial to answer them
	f.Fuzz(func(t *testing.T, data []byte) {
		node.config.Deliver = func(_ protocol.Node, frame []byte) {
			if !protocol.KindOf(frame).Allowed(shardB, shardA) {
				t.Fatalf("frame %x came out of %x", frame, data)
			}
		}
		delivered := 0
		r := newReceiver(0, shardB, shardA, func(from protocol.Node, frame []byte) {
			if delivered += pieceHeaderBytes + len(frame); delivered > len(data) {
				t.Fatalf("%d bytes came out of %x", delivered, data)
			}
			node.deliver(from, frame)
		})
		r.read(bytes.NewReader(data))
	})
}

func TestAMovedNodesOldCertificateIsRefused(t *testing.T) {
	b := newTestbed(t)
	shard, old, entry := b.start(shardA), b.configOf(shardB, shardA), whole(byte(protocol.KindRaftLog))
	open := b.intrude(old, shardA, b.hello().encode(), entry)
	shard.expect(shardB, []byte{byte(protocol.KindRaftLog)})

	next := b.cluster.Map().Next()
	moved := next.Nodes[shardB]
	moved.Generation = next.Version
	next.Nodes[shardB] = moved
	b.cluster.Adopt(next)
	shard.FollowMap()
	shard.expectRefusal(open, "the old host's open connection")
	shard.expectRefusal(b.intrude(old, shardA, b.hello().encode(), entry), "the old host")

	credential := must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssueNode(shardB, moved.Generation, moved.Host))
	b.intrude(credential.ClientConfigFor(shardA), shardA, b.hello().encode(), entry)
	shard.expect(shardB, []byte{byte(protocol.KindRaftLog)})
}

func TestARevokedNodeIsRefusedAtBothEndsOfALink(t *testing.T) {
	b := newTestbed(t)
	shard, stolen, entry := b.start(shardA), b.configOf(shardB, shardA), whole(byte(protocol.KindRaftLog))
	open := b.intrude(stolen, shardA, b.hello().encode(), entry)
	shard.expect(shardB, []byte{byte(protocol.KindRaftLog)})

	next := b.cluster.Map().Next()
	next.Revoked = []string{shardB.Serial(0)}
	b.cluster.Adopt(next)
	shard.FollowMap()
	shard.expectRefusal(open, "the revoked node's open connection")
	shard.expectRefusal(b.intrude(stolen, shardA, b.hello().encode(), entry), "the revoked node")

	b.start(shardB)
	if c, err := shard.secure(t.Context(), must(shard.dialPeer(t.Context(), shardB)), shardB, time.Now()); err == nil {
		c.abort()
		t.Error("a node dialled the revoked one")
	}
}

// A thief keeps a connection waiting between TLS's handshake and its greeting.
func TestANodeThatIsRevokedBeforeItsGreetingIsRefused(t *testing.T) {
	b := newTestbed(t)
	shard := b.start(shardA)
	waiting := b.intrude(b.configOf(shardB, shardA), shardA)
	time.Sleep(200 * time.Millisecond) // until the listener has looked at the certificate
	next := b.cluster.Map().Next()
	next.Revoked = []string{shardB.Serial(0)}
	b.cluster.Adopt(next)
	shard.FollowMap()
	waiting.Write(append(b.hello().encode(), whole(byte(protocol.KindRaftLog))...))
	shard.expectRefusal(waiting, "the revoked node")
}
