package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

const (
	// connectTimeout ends a dial that overlaps with others, so that a peer which has vanished costs few sockets.
	connectTimeout = timing.Failover
	// patientTimeout ends any other dial. It is the longest round trip over which a connection can be opened.
	patientTimeout = timing.LongestRoundTrip + connectTimeout
	// handshakeTimeout allows for such a round trip, or for a peer that is busy with hundreds of others.
	handshakeTimeout = patientTimeout
)

// A refusal is an error that trying again will not cure.
type refusal struct{ error }

func isRefusal(err error) bool {
	_, refused := errors.AsType[refusal](err)
	return refused
}

// A hello is what the dialler says once TLS is up, and the listener repeats with
// its own version, genesis and levels. The first two come first in every version.
type hello struct {
	version uint8
	genesis [32]byte
	levels  release.Levels // at which its program works
	lane    protocol.Lane
	link    uint64
	joins   bool // the stripe is not its link's first
}

func (h *hello) code(c *wire.Codec) {
	c.Version(h.version)
	c.Fixed(h.genesis[:])
	wire.Numbers(c, &h.levels.Oldest, &h.levels.Newest)
	wire.UpTo(c, &h.lane, protocol.Lanes-1)
	wire.Number(c, &h.link)
	c.Bools(&h.joins)
}

// encode returns a length, of one byte, and then the hello.
func (h hello) encode() []byte {
	b := wire.Marshal([]byte{0}, h.code)
	b[0] = byte(len(b) - 1)
	return b
}

// readHello reads a hello, and refuses it unless it is of our version and genesis, and has a level in common with us.
func readHello(r io.Reader, genesis [32]byte) (h hello, err error) {
	var b [1 + math.MaxUint8]byte
	if _, err := io.ReadFull(r, b[:1]); err != nil {
		return h, err
	}
	body := b[1:][:b[0]]
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	h.version = protocol.Version
	if err := wire.Unmarshal(body, h.code); errors.Is(err, wire.ErrVersion) {
		return h, refusal{fmt.Errorf("it speaks version %d, and this node %d, so the two cannot run side by side: run the same release on both, by the full restart in docs/upgrading.md", body[0], protocol.Version)}
	} else if err != nil {
		return h, refusal{errors.New("its greeting is malformed")}
	}
	if h.genesis != genesis {
		return h, refusal{errors.New("its genesis differs from this node's: give both the same cluster file")}
	}
	if !h.levels.Overlaps(release.Own()) {
		return h, refusal{fmt.Errorf("its release works at %s, and this node's at %s: run the same release on both, and skip no level when you upgrade", h.levels, release.Own())}
	}
	return h, nil
}

func (t *Transport) sayHello(c *conn, h hello) error {
	h.version, h.genesis, h.levels = protocol.Version, t.genesis, release.Own()
	return c.writeAtOnce(h.encode())
}

func (t *Transport) dialPeer(ctx context.Context, peer protocol.Node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patientTimeout)
	defer cancel()
	endpoint := t.endpoint(t.config.Cluster.Map(), peer)
	if endpoint == (cluster.Endpoint{}) {
		return nil, errMoved
	}
	return t.dial(ctx, "tcp", endpoint.Address(endpoint.PeerPort))
}

// secure is the dialler's half of TLS's handshake. It closes raw if that fails.
func (t *Transport) secure(ctx context.Context, raw net.Conn, peer protocol.Node, dialled time.Time) (*conn, error) {
	tune(raw)
	c := newConn(raw, tls.Client, t.config.Credential.ClientConfigFor(peer.At(peer.Site)))
	c.dialled = dialled
	err := cmp.Or(c.handshake(ctx), c.SetDeadline(time.Time{}))
	if err == nil {
		_, err = t.identify(c)
	}
	if err != nil {
		c.abort()
		return nil, err
	}
	return c, nil
}

// welcome is the listener's half of the handshake.
func (t *Transport) welcome(raw *listen.Conn) (*conn, *receiver, error) {
	c := newConn(raw, tls.Server, withOffers(t.config.Credential.ServerConfig()))
	if err := c.handshake(t.ctx); err != nil {
		return nil, nil, err
	}
	if c.ConnectionState().NegotiatedProtocol == offerProtocol {
		return nil, nil, cmp.Or(t.takeOffer(raw, c), io.EOF)
	}
	from, err := t.identify(c)
	if err != nil {
		return nil, nil, refusal{err}
	}
	h, err := readHello(c, t.genesis)
	if err != nil {
		// Our own version and genesis let the dialler explain the mismatch too.
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", from, err), t.sayHello(c, hello{}))
	}
	raw.Admit(from.String(), nil)
	r, err := t.attach(from, h, c, raw)
	if err != nil {
		return nil, nil, err
	}
	return c, r, cmp.Or(t.sayHello(c, h), c.SetDeadline(time.Time{}))
}

// identify returns the node at the other end of a connection.
func (t *Transport) identify(c *conn) (protocol.Node, error) {
	state := c.ConnectionState()
	id, err := pki.Peer(&state)
	if err != nil {
		return protocol.Node{}, err
	}
	if !t.config.Cluster.Map().Admits(id.Role, id.Name, id.Serial) && id.Role.IsNode() {
		return protocol.Node{}, fmt.Errorf("the credential of %s has been revoked", id)
	}
	node, err := id.Node()
	if err != nil {
		return node, err
	}
	other := node
	other.OtherHost = true
	for _, name := range []protocol.Node{other, node} {
		if at := t.endpoint(t.config.Cluster.Map(), name); at != (cluster.Endpoint{}) && at.Generation == id.Generation {
			return name, nil
		}
	}
	return node, fmt.Errorf("%s, generation %d, is not in this node's copy of the map", node, id.Generation)
}
