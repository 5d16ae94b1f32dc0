//go:build long || tooling

package transport

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestEachRoleIsRefusedEveryKindThatIsNotItsOwn(t *testing.T) {
	b := newTestbed(t)
	otherShard := protocol.Node{Role: protocol.Shard, Group: 1, Site: 1}
	kinds := []protocol.Kind{255}
	for kind := protocol.Kind(0); kind == 0 || protocol.KindOf([]byte{byte(kind - 1)}) == kind-1; kind++ {
		kinds = append(kinds, kind)
	}
	for _, to := range []protocol.Node{validatorA, coordinatorA, shardA} {
		node := b.start(to)
		for _, from := range []protocol.Node{validatorA.At(1), coordinatorA.At(1), shardB, otherShard} {
			config := b.configOf(from, to)
			for _, kind := range kinds {
				conn := b.intrude(config, to, b.hello().encode(), whole(byte(kind), 7))
				if protocol.KindOf([]byte{byte(kind)}).Allowed(from, to) {
					node.expect(from, []byte{byte(kind), 7})
				} else {
					node.expectRefusal(conn, from.String()+" to "+to.String())
				}
				conn.Close()
			}
		}
	}
}

// How long the new link waits depends on how busy the machine is, so [TestANewLinkWaitsLittleBehindStrangers] judges that.
func TestStrangersCannotCrowdOutPeers(t *testing.T) {
	amongStrangers(t, func(from, to *peer, frame []byte) {
		eventually(t, "a frame came over a new link", func() bool {
			from.Send(shardB, frame)
			time.Sleep(keptBeforeDial)
			return len(to.received) > 0
		})
		to.expect(shardA, frame)
	})
}
