package node

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/replica/directory"
)

const (
	// holdPrefix and a backup's serial name an empty file in a replica's own directory. Its time says when that backup last asked
	// for the log to be kept, to within holdInterval. Losing it costs no more than a gap in the backup.
	holdPrefix   = "log-kept-for-"
	holdInterval = time.Hour
)

func (b *backupSource) home() string { return filepath.Dir(b.node.Cluster.DataDir(b.node.Self)) }

// noteHold lets a backup's hold on the log outlive this process.
func (b *backupSource) noteHold(backup string) {
	if at, noted := b.notedAt.Load(backup); noted && time.Since(at.(time.Time)) < holdInterval {
		return
	}
	b.notedAt.Store(backup, time.Now())
	if err := cluster.ReplaceFile(filepath.Join(b.home(), holdPrefix+backup), nil, 0o600); err != nil {
		b.node.Log.Warn("a restart will forget that a backup needs this replica's log", "error", err)
	}
}

// recall keeps the whole log for each backup that has lately asked, until it says how much it has. The replica must not be running yet.
func (b *backupSource) recall(l directory.Lender) {
	files, _ := os.ReadDir(b.home())
	for _, file := range files {
		backup, isHold := strings.CutPrefix(file.Name(), holdPrefix)
		switch info, err := file.Info(); {
		case !isHold || err != nil:
		case time.Since(info.ModTime()) < directory.LogLease+holdInterval:
			_, _ = l.KeepLog(backup, 0) // which has no span to give yet
		default:
			_ = os.Remove(filepath.Join(b.home(), file.Name()))
		}
	}
}
