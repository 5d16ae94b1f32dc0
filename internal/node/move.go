package node

import (
	"cmp"
	"context"
	"sync"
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
	// freshFor is how long a copy counts as complete, and failedAfter how long the old
	// replica may offer no usable file before its successor reports that.
	freshFor    = 3 * time.Second
	failedAfter = 10 * time.Second
	// defaultCopyBytesPerSecond leaves the old host's disk and network time for payments.
	defaultCopyBytesPerSecond = 100 << 20
)

// A successor is a process that is to take the place of a node on another host. Until the map
// says so, it speaks to no peer. It only keeps a copy of the old replica's files.
type successor struct {
	mu          sync.Mutex
	bytes       int64
	completedAt time.Time // when the copy was last complete
	progressAt  time.Time // when it was that, or last grew
	err         error     // of the last attempt
}

func (s *successor) noteRead(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes += int64(bytes); bytes >= 1<<20 { // more than a manifest
		s.progressAt = time.Now()
	}
}

func (s *successor) noteAttempt(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err = err; err == nil {
		s.completedAt, s.progressAt = time.Now(), time.Now()
	}
}

func (s *successor) report() *health.Copy {
	s.mu.Lock()
	defer s.mu.Unlock()
	report := &health.Copy{Bytes: s.bytes, Complete: time.Since(s.completedAt) < freshFor}
	if s.err != nil && time.Since(s.progressAt) > failedAfter {
		report.Failure = s.err.Error()
	}
	return report
}

// awaitPlace returns once the map has this process in service, which it does at once unless the node is moving here.
func (n *node) awaitPlace(ctx context.Context) error {
	inService := func() bool { return n.Cluster.Endpoint(n.Self).Generation == n.credential.Generation }
	if inService() {
		return nil
	}
	n.Log.Info("preparing to take the place of the node on its old host")
	s, refresh := &successor{progressAt: time.Now()}, func() error { return nil }
	n.successor.Store(s)
	defer n.successor.Store(nil)
	if n.Self.Role != protocol.Validator {
		dir, err := storage.OpenDir(n.DataDir)
		if err != nil {
			return err
		}
		defer dir.Close()
		rate := cmp.Or(n.Cluster.Tunables.TransferBytesPerSecond, defaultCopyBytesPerSecond)
		source := n.admin.Files(ctx, n.Self, func(bytes int) {
			s.noteRead(bytes)
			sleep.For(ctx, time.Duration(int64(bytes)*int64(time.Second)/rate))
		})
		refresh = func() error { return replica.Mirror(dir, source, n.Self, n.loop.Random()) }
	}
	for !inService() {
		s.noteAttempt(refresh())
		select {
		case <-n.mapChanged:
		case <-time.After(copyInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
