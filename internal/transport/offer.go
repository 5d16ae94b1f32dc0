package transport

import (
	"cmp"
	"crypto/tls"
	"io"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A node that has missed a move refuses the new host's links, and may be unable to reach any node that it knows. So a node that has
// moved offers its copy of the map to a peer with which it has no link. It names a protocol in the TLS handshake, which an earlier
// release passes over. If the peer could not ask that node, it sends one byte, and then reads the copy to the end of the connection.

const offerProtocol = "kestrel-map"

func withOffers(config *tls.Config) *tls.Config {
	config.NextProtos = []string{offerProtocol}
	return config
}

// offerMap makes one offer, and clears a flag when the next may be made. If this one fails, that one will do.
func (t *Transport) offerMap(peer protocol.Node, offering *atomic.Bool) {
	defer offering.Store(false)
	defer sleep.For(t.ctx, timing.GiveUp)
	raw, err := t.dialPeer(t.ctx, peer)
	if err != nil {
		return
	}
	c := tls.Client(raw, withOffers(t.config.Credential.ClientConfigFor(peer)))
	defer c.Close()
	if cmp.Or(c.SetDeadline(offerDeadline()), c.HandshakeContext(t.ctx)) != nil || c.ConnectionState().NegotiatedProtocol != offerProtocol {
		return
	}
	if _, err := t.identify(&conn{Conn: c}); err != nil { // a revoked node is given no copy
		return
	}
	if _, err := io.ReadFull(c, make([]byte, 1)); err == nil {
		_, _ = c.Write(cluster.EncodeCopy(t.config.Cluster.Map()))
	}
}

// offerDeadline allows for a handshake, the byte and the copy on the slowest network.
func offerDeadline() time.Time { return time.Now().Add(4 * handshakeTimeout) }

func (t *Transport) takeOffer(raw *listen.Conn, c *conn) error {
	id, err := pki.Peer(new(c.ConnectionState()))
	from, notANode := id.Node()
	if err := cmp.Or(err, notANode); err != nil || !t.config.Cluster.Map().CannotAsk(from, id.Generation) {
		return err
	}
	// A copy is large, and costly to check, so a thief gets one read at a time.
	if _, busy := t.offering.LoadOrStore(id.Serial, nil); busy {
		return nil
	}
	defer t.offering.Delete(id.Serial)
	raw.Admit(id.String(), nil)
	if err := cmp.Or(c.SetDeadline(offerDeadline()), c.writeAtOnce([]byte{1})); err != nil {
		return err
	}
	signed, err := io.ReadAll(io.LimitReader(c, clustermap.MaxBytes))
	if err == nil {
		t.config.TakeMap(from, signed)
	}
	return err
}
