package node

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// consentsNeeded returns how many peers must let this replica be founded from its first bundle, and logs what it will wait for.
func (n *node) consentsNeeded() int {
	if n.Cluster.BundleIsFresh(n.Self, time.Now()) {
		n.Log.Info("this is the replica's first start: it waits until it has reached three of its four peers' admin ports")
		return protocol.Majority
	}
	n.Log.Warn("this replica's first bundle is over a day old, or has no date, so its ledger may have run: it waits until it has reached all four of its peers' admin ports, or three that vote",
		"remedy", "check this host's clock, and start all five sites. If one cannot start and the cluster has never run, destroy the bundles and run `kestrel init` again. Otherwise see docs/restore.md")
	return protocol.Sites - 1
}
