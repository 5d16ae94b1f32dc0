//go:build findings

package transport

import (
	"io"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1684. With two sites lost, the leader has no majority until the new host has dialled it again.
func TestANewHostsLinkOutlivesItsEntryIntoService(t *testing.T) {
	b := newTestbed(t)
	m := b.cluster.Map().Next()
	to := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 1, Generation: m.Version}
	m.Jobs = []*clustermap.Job{{Number: m.Version, Nodes: []protocol.Node{shardB}, Step: clustermap.Copying, To: map[protocol.Node]cluster.Endpoint{shardB: to}}}
	b.cluster.Adopt(m)
	shard, arriving := b.start(shardA), shardB
	arriving.OtherHost = true
	config := must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssueNode(shardB, to.Generation, to.Host)).ClientConfigFor(shardA)
	entry := []byte{byte(protocol.KindRaftLog)}
	link := b.intrude(config, shardA, b.hello().encode(), whole(entry[0]))
	shard.expect(arriving, entry)

	done := m.Next()
	done.Nodes[shardB], done.Jobs = to, nil
	b.cluster.Adopt(done)
	shard.FollowMap()
	link.Write(piece{sequence: 1, body: entry, sum: sumOf(entry)}.append(nil))
	ended := make(chan error, 1)
	go func() { _, err := io.Copy(io.Discard, link); ended <- err }()
	select {
	case got := <-shard.received:
		if got.from != shardB {
			t.Errorf("the link goes on under the name %s", got.from)
		}
	case err := <-ended:
		t.Errorf("the link has ended: %v", err)
	}
}
