package transport

import (
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A replica's new host follows its group's log, and so probes other groups and passes requests on, before the map has put it in service.
// It would dial again at once if that broke its link.
func TestWhatANewHostSendsTooSoonIsDroppedAndBreaksNoLink(t *testing.T) {
	b := newTestbed(t)
	m := b.cluster.Map().Next()
	to := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 1, Generation: m.Version}
	m.Jobs = []*clustermap.Job{{Number: m.Version, Nodes: []protocol.Node{shardB}, Step: clustermap.Copying, To: map[protocol.Node]cluster.Endpoint{shardB: to}}}
	b.cluster.Adopt(m)
	shard, arriving := b.start(shardA), shardB
	arriving.OtherHost = true
	config := must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssueNode(shardB, to.Generation, to.Host)).ClientConfigFor(shardA)

	entry := []byte{byte(protocol.KindRaftLog)}
	b.intrude(config, shardA, b.hello().encode(), whole(byte(protocol.KindRelay)), piece{sequence: 1, body: entry, sum: sumOf(entry)}.append(nil))
	shard.expect(arriving, entry)
	shard.expectRefusal(b.intrude(config, shardA, b.hello().encode(), whole(byte(protocol.KindOrders))), "orders, which no shard may send")

	// A link that is opened as the move ends must not go on under the new host's former name.
	waiting := b.intrude(config, shardA)
	time.Sleep(200 * time.Millisecond) // until the listener has looked at the certificate
	done := m.Next()
	done.Nodes[shardB], done.Jobs = to, nil
	b.cluster.Adopt(done)
	shard.FollowMap()
	waiting.Write(slices.Concat(b.hello().encode(), whole(byte(protocol.KindRelay))))
	ended := make(chan error, 1)
	go func() { _, err := io.Copy(io.Discard, waiting); ended <- err }()
	select {
	case <-shard.received: // the listener was slow, and saw only the new name
	case err := <-ended:
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the link stays open, and its frames are dropped")
		}
	}
}
