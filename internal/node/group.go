package node

import (
	"context"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
)

// talkToPeers does what a replica needs of its peers' admin ports, until ctx ends.
func (n *node) talkToPeers(ctx context.Context, r replicaRole) {
	if n.Self.Role == protocol.Shard {
		go n.agreeOnLimit(ctx, r)
	}
	for n.credential.Generation == n.restore.Version && sleep.For(ctx, admin.PollInterval) {
		if ask(r.loop, r.Report).Ready {
			n.admin.SayFounded(ctx, n.Self)
			return
		}
	}
}
