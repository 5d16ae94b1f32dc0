package node

import (
	"context"
	"fmt"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/admin"
)

// keepRenewals saves those that the node sees, until ctx ends. No handshake waits for that, since the disk may hang.
func (n *node) keepRenewals(ctx context.Context) {
	for sleep.For(ctx, admin.PollInterval) {
		if err := n.Cluster.SaveRenewals(n.Self); err != nil {
			n.complain(fmt.Errorf("saving the nodes' renewals: %w", err))
		}
	}
}
