package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// mostBackupBytesPerSecond bounds what backups read of one replica's files, if the cluster file sets no lower rate for transfers.
const mostBackupBytesPerSecond = 128 << 20

var errNoSuchService = errors.New("this node is not running the role that serves that")

// A backupSource is the node as an [admin.BackupSource]. Only small questions go to the loop. All reading is beside it.
type backupSource struct {
	node    *node
	limiter *rate.Limiter
	askedAt atomic.Pointer[time.Time] // for the span of the log
	notedAt sync.Map                  // by backup, when its hold was last written down
}

func (b *backupSource) init(n *node) {
	limit := min(cmp.Or(n.Cluster.Tunables.TransferBytesPerSecond, mostBackupBytesPerSecond), mostBackupBytesPerSecond)
	b.node, b.limiter = n, rate.NewLimiter(rate.Limit(limit), admin.PieceBytes)
}

// roleAs returns the node's role, if it is running and is a T.
func roleAs[T role](n *node) (running T, ok bool) {
	if r := n.role.Load(); r != nil {
		running, ok = (*r).(T)
	}
	return running, ok
}

// borrow runs f on the loop of a coordinator or a shard.
func borrow[T any](b *backupSource, f func(replicaRole, directory.Lender) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	var got *result
	if r, ok := roleAs[replicaRole](b.node); ok {
		got = ask(r.loop, func() *result {
			value, err := f(r, r.Replica().Lender())
			return &result{value, err}
		})
	}
	got = cmp.Or(got, &result{err: errNoSuchService})
	return got.value, got.err
}

func (b *backupSource) KeepLog(backup string, stored uint64) (directory.Span, error) {
	b.askedAt.Store(new(time.Now()))
	b.noteHold(backup)
	span, err := borrow(b, func(_ replicaRole, l directory.Lender) (directory.Span, error) { return l.KeepLog(backup, stored) })
	span.MapVersion = b.node.Cluster.Map().Version
	return span, err
}

func (b *backupSource) ReadLog(after, through uint64, maxBytes int64) (storage.Run, error) {
	log, err := borrow(b, func(_ replicaRole, l directory.Lender) (*storage.Log, error) {
		log, span, err := l.Log()
		if err == nil && span.Applied < through {
			err = errors.New("this replica has not applied those entries")
		}
		return log, err
	})
	if err != nil {
		return storage.Run{}, err
	}
	return log.Read(after, through, maxBytes)
}

func (b *backupSource) Lend(backup string, least uint64) (directory.Loan, error) {
	return borrow(b, func(_ replicaRole, l directory.Lender) (directory.Loan, error) { return l.Lend(backup, least) })
}

func (b *backupSource) ReadPiece(ctx context.Context, backup string, blob storage.Blob, offset int64, piece []byte) error {
	if err := b.limiter.WaitN(ctx, len(piece)); err != nil {
		return err
	}
	dir, err := borrow(b, func(r replicaRole, l directory.Lender) (storage.FS, error) {
		r.loop.Go(func() { <-ctx.Done() }, func() {}) // as a long job, the request does not share the loop's thread
		return r.files, l.Renew(backup, blob)
	})
	if err != nil {
		return err
	}
	return storage.ReadPiece(dir, blob, offset, piece)
}

func (b *backupSource) Audit(ctx context.Context) (number uint64, balanced bool, err error) {
	if v, ok := roleAs[*validatorRole](b.node); ok {
		return v.gateway.Audit(ctx)
	}
	return 0, false, errNoSuchService
}

// linger keeps a shard that has been removed from the map running, while a backup copies the end of its log.
func (b *backupSource) linger() {
	if asked := b.askedAt.Load(); asked != nil && time.Since(*asked) < admin.LingerTime && !b.node.Cluster.Map().Topology.Has(b.node.Self) {
		time.Sleep(admin.LingerTime)
	}
}
