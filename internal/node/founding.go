package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Sites that are installed again from kept bundles look like a new cluster. These ages guard a trial, which needs no licence, and
// any cluster whose offline/ has gone back to before its licences. See journal/founding-once.md.
const (
	// freshFor is how long after their writing four sites' bundles of a restore may found a group without the fifth.
	freshFor = 24 * time.Hour
	// usableFor is how long any bundles may found a group at all.
	usableFor = 30 * 24 * time.Hour
)

// awaitOpening waits until a restored coordinator's time is no longer ahead of its host's. That time can never go back, and deadlines
// pass by it. A group needs three founders, so neither the clock that built it nor two hosts' clocks can put it ahead.
func (n *node) awaitOpening(ctx context.Context, dir storage.FS) error {
	if n.Self.Role != protocol.Coordinator || n.restore.Build == "" {
		return nil
	}
	first, err := directory.ReadFirst(dir, n.Self, n.Cluster.Genesis.Ledger(n.restore.Build))
	if errors.Is(err, fs.ErrNotExist) { // so it cannot be founded, or has been
		return nil
	}
	opens := time.Unix(first.Opens, 0)
	if err != nil || time.Until(opens) <= 0 {
		return err
	}
	n.Log.Warn("this restored coordinator waits until its host's clock has reached the new cluster's time", "until", opens.UTC(),
		"remedy", "if that is over an admission window away, check this host's clock. If it is right, the build's was ahead: see docs/restore.md")
	for time.Until(opens) > 0 && sleep.For(ctx, timing.Repeat) { // the clock may be set meanwhile
	}
	return ctx.Err()
}

// consentsNeeded returns how many peers must let this replica be founded from its first bundle, unless three of them vote. It logs what it will wait for.
func (n *node) consentsNeeded() int {
	const remedy = "check this host's clock, and start all five sites. If the cluster has never run, you can destroy the bundles and run `kestrel init` again. Otherwise see docs/restore.md"
	written, dated := n.Cluster.BundleWritten(n.Self)
	switch age := time.Since(written); {
	case dated && age > usableFor:
		n.Log.Warn("this replica's first bundle is over 30 days old, so it founds no ledger: it waits until it has reached three peers that vote", "remedy", remedy)
		return protocol.Sites // which is more than it has
	case dated && age.Abs() < freshFor && n.restore.Build != "":
		n.Log.Info("this is the replica's first start: it waits until it has reached three of its four peers' admin ports")
		return protocol.Majority
	}
	n.Log.Info("this is the replica's first start: it waits until it has reached all four of its peers' admin ports, or three that vote", "remedy", remedy)
	return protocol.Sites - 1
}

// mayBeAwaitedUnawares reports whether a job has added this replica, and it has no copy of the map to say whether
// that still awaits a founder. After a change of authority its bundle's copy cannot be read.
func (n *node) mayBeAwaitedUnawares() bool {
	return n.Cluster.Map().Version == 0 && n.Self.Role != protocol.Map && n.Cluster.Endpoint(n.Self).Generation > n.restore.Version
}
