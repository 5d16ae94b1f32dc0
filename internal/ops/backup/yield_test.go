package backup

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

func TestAPieceWaitsForLateLogsButNotForEver(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx, host := r.t.Context(), hostOf(firstShard, 0)
		blob := must(r.Borrow(ctx, host, 0)).Blobs[0]
		for _, c := range []struct{ behind, catchUp, wait time.Duration }{
			{2 * second, time.Hour, 0}, {4 * second, 2 * second, 2 * second}, {4 * second, time.Hour, 5 * second},
		} {
			s, began := r.shipper(), time.Now()
			s.written.CurrentAt = began.Add(-c.behind)
			time.AfterFunc(c.catchUp, func() { s.locked(func() { s.written.CurrentAt = time.Now() }) })
			must(newCopier(s, nil).fetchFile(ctx, host, blob, 1))
			if took := time.Since(began); took < c.wait || took > c.wait+2*timing.Tick {
				r.t.Errorf("with the logs %s behind, and current after %s, a piece took %s", c.behind, c.catchUp, took)
			}
		}
	})
}
