package replica

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// scrubInterval is the least time between pieces. With the default [Limits.ChunkBytes]
// a scrub reads up to 5 MiB a second, or 0.45 TB a day.
const scrubInterval = 100 * time.Millisecond

// A scrub reads the checkpoint through, slowly, over and over. Without it, a blob that
// nobody asks for could rot at one site after another until no sound copy was left.
type scrub struct {
	blobs      []storage.Blob // the rest of this pass
	inspection storage.Inspection
	dueAt      time.Duration
}

func (r *Replica) tendScrub(now time.Duration) {
	s := &r.scrub
	if now < s.dueAt || r.machine == nil || r.manifest.filling {
		return
	}
	if len(s.blobs) == 0 {
		// A pass begins anywhere, since it may take longer than the process lives.
		all := r.manifest.blobs
		first := r.env.Random() % uint64(len(all))
		s.blobs = slices.Concat(all[first:], all[:first])
	}
	blob, inspection := s.blobs[0], s.inspection
	var ended bool
	var err error
	s.dueAt = never
	r.spawn(func() error {
		ended, err = inspection.Continue(r.dir, blob, int64(r.cfg.Limits.ChunkBytes))
		return unless(err, storage.ErrDamaged)
	}, func() {
		s.inspection, s.dueAt = inspection, r.env.Now()+scrubInterval
		if err != nil {
			r.Refetch(blob) // which ignores one that a checkpoint has dropped meanwhile
		}
		if ended || err != nil {
			s.blobs, s.inspection = s.blobs[1:], storage.Inspection{}
		}
		if len(s.blobs) == 0 {
			s.dueAt += r.cfg.Limits.ScrubRest
		}
	})
}
