package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
)

// backUp is the change that begins a backup to a directory. It is done once that has a base, and goes on to the end of the load.
const backUp = "backup"

// A backupRun is the backup of one run.
type backupRun struct {
	dir      string
	watching sync.WaitGroup
}

func (s *script) beginBackup(ctx, run context.Context, at time.Time, begun func()) {
	s.backup.dir = filepath.Join(s.cluster.Dir(), "backup")
	_, issueErr := s.local.Kestrel(ctx, "credential", "issue", "backup", "default")
	opened, openErr := store.Open(s.backup.dir, store.S3Options{}, true)
	trust, trustErr := pki.LoadTrust(s.cluster.CAPath())
	for _, err := range []error{issueErr, openErr, trustErr} {
		if err != nil {
			s.injector.Fail(fmt.Errorf("the backup did not begin: %w", err))
			return
		}
	}
	s.mark("the backup begins")
	begun()
	s.backup.watching.Go(func() {
		if _, err := s.local.Kestrel(run, "backup", "run", "--to", s.backup.dir, "--mount-point", "/"); run.Err() == nil {
			s.injector.Fail(fmt.Errorf("the backup has ended: %w", err))
		}
	})
	hasBase := make(chan struct{})
	s.backup.watching.Go(func() {
		s.watchBackup(run, backup.Reader{Store: opened, Trust: trust, Ledger: s.cluster.Genesis.Digest()}, sync.OnceFunc(func() { close(hasBase) }))
	})
	select {
	case <-hasBase:
		s.noteDone(backUp, at)
	case <-ctx.Done():
	}
}

// watchBackup measures what the store would lack if every site were lost now. That counts from when it has first caught up.
func (s *script) watchBackup(ctx context.Context, r backup.Reader, hasBase func()) {
	for sleep.For(ctx, wholePoll/2) {
		newest, err := r.Newest(ctx)
		if err != nil || newest.CurrentAt.IsZero() {
			continue
		}
		s.locked(func() {
			s.change.BackupBehindS = max(s.change.BackupBehindS, figures.Round(time.Since(newest.CurrentAt).Seconds()))
		})
		if newest.Base.Number != 0 {
			hasBase()
		}
	}
}

// verifyBackup is for when the load has ended, and the backup has been killed.
func (s *script) verifyBackup(ctx context.Context) error {
	if s.backup.watching.Wait(); !s.change.Done || s.backup.dir == "" {
		return nil
	}
	began := time.Now()
	said, err := s.local.Kestrel(ctx, "backup", "verify", "--from", s.backup.dir)
	fmt.Fprintf(s.Progress, "%s", said)
	s.change.BackupVerifyS = figures.Round(time.Since(began).Seconds())
	return err
}
