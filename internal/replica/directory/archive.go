package directory

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// An archiveWatch finds out whether the archive answers. Only a leader reads it for callers, but every replica
// must know: a leader whose archive is away should make way for one whose archive is not, and for no other.
type archiveWatch struct {
	cfg  *Config
	fs   storage.FS
	jobs storage.Jobs

	away  bool
	turn  int // the blobs take turns, oldest first, since some may be on the replica's own disk; one that is away keeps its turn
	dueAt time.Duration
}

// step reads a byte of one of the checkpoint's archived blobs, if that is due.
func (w *archiveWatch) step(now time.Duration, all []storage.Blob) {
	if now < w.dueAt || !w.jobs.Idle() {
		return
	}
	w.dueAt = now + presenceInterval
	archived := w.cfg.archived(all)
	if len(archived) == 0 {
		w.away = false
		return
	}
	w.turn %= len(archived)
	blob := archived[w.turn]
	var err error
	w.jobs.Go(func() error {
		_, err = new(storage.Inspection).Continue(w.fs, blob, 1)
		return storage.UnlessDamaged(err) // damage is for the scrub to find
	}, func() {
		if w.away = errors.Is(err, storage.ErrAway); !w.away {
			w.turn++
		}
	})
}

// archived returns those of some blobs that are of the archive.
func (cfg *Config) archived(blobs []storage.Blob) []storage.Blob {
	return slices.DeleteFunc(slices.Clone(blobs), func(b storage.Blob) bool { return !cfg.Archived(b) })
}
