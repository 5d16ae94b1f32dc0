package node

import (
	"context"
	"fmt"

	"kestrel.example/kestrel/internal/protocol"
)

// findRestore returns the restore that founded the node's cluster, if any did. A node on a new disk must ask, since a replica writes the answer into its directory for good.
func (n *node) findRestore(ctx context.Context) (protocol.Restore, error) {
	if n.Cluster.MayHaveLostRestore(n.Self) {
		if n.awaitAnyMap(ctx); n.Cluster.Map().Version == 0 {
			return protocol.Restore{}, fmt.Errorf("%s has no copy of the map, and no node gave it one: copy map.json from any other node's directory", n.Self)
		} else if err := n.Cluster.KeepRestore(n.Self); err != nil {
			return protocol.Restore{}, err
		}
	}
	return n.Cluster.RestoreOf(n.Self)
}
