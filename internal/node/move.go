package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// copyInterval is the time between refreshes of a moving replica's copy.
	copyInterval = 500 * time.Millisecond
	// freshFor is how long a copy counts as complete, and giveUpCopyingAfter how long the old
	// replica may offer no usable file before its successor does without.
	freshFor           = 3 * time.Second
	giveUpCopyingAfter = 10 * time.Second
	// defaultCopyBytesPerSecond leaves the old host's disk and network time for payments.
	defaultCopyBytesPerSecond = 100 << 20
)

// A successor is a process that is to take the place of a node on another host. Until the map
// says so, it speaks to no peer. It only keeps a copy of the old replica's files.
type successor struct {
	bytes       atomic.Int64
	completedAt atomic.Pointer[time.Time] // when the copy was last complete, or known to be as good as it can be
}

func (s *successor) report() *health.Copy {
	at := s.completedAt.Load()
	return &health.Copy{Bytes: s.bytes.Load(), Complete: at != nil && time.Since(*at) < freshFor}
}

// awaitPlace returns once the map has this process in service, which it does at once unless the node is moving here.
func (n *node) awaitPlace(ctx context.Context) error {
	inService := func() bool { return n.Cluster.Endpoint(n.Self).Generation == n.credential.Generation }
	if inService() {
		return nil
	}
	n.Log.Info("preparing to take the place of the node on its old host")
	s, refresh := new(successor), func() error { return nil }
	n.successor.Store(s)
	defer n.successor.Store(nil)
	readAt := time.Now()
	if n.Self.Role != protocol.Validator {
		dir, err := storage.OpenDir(n.DataDir)
		if err != nil {
			return err
		}
		defer dir.Close()
		rate := cmp.Or(n.Cluster.Tunables.TransferBytesPerSecond, defaultCopyBytesPerSecond)
		source := n.admin.Files(ctx, n.Self, func(bytes int) {
			if s.bytes.Add(int64(bytes)); bytes >= 1<<20 { // more than a manifest
				readAt = time.Now()
			}
			sleep.For(ctx, time.Duration(int64(bytes)*int64(time.Second)/rate))
		})
		refresh = func() error { return replica.Mirror(dir, source, n.Self, n.loop.Random()) }
	}
	for !inService() {
		err := refresh()
		if now := time.Now(); err == nil {
			readAt = now
			s.completedAt.Store(&now)
		} else if now.Sub(readAt) > giveUpCopyingAfter {
			if s.completedAt.Swap(&now) == nil {
				n.Log.Warn("cannot copy the old replica, and will fetch from the other sites instead", "error", err)
			}
		}
		select {
		case <-n.mapChanged:
		case <-time.After(copyInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
