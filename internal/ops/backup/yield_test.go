package backup

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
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

// A fullLink gives each transfer an equal share of 32 MiB a second. The logs need a quarter of that, and checkpoints are large.
type fullLink struct {
	*rig
	limiter *rate.Limiter
	piece   []byte
}

func (l fullLink) carry(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= l.limiter.Burst() {
		err = l.limiter.WaitN(ctx, l.limiter.Burst())
	}
	return err
}

func (l fullLink) Run(ctx context.Context, h admin.Host, form admin.Form, after, through uint64) ([]byte, error) {
	const entryBytes, runEntries = 400 << 10, 20
	if through = min(through, after+runEntries); form == admin.Content {
		if err := l.carry(ctx, int(through-after)*entryBytes); err != nil {
			return nil, err
		}
	}
	return l.rig.Run(ctx, h, form, after, through)
}

func (l fullLink) Borrow(context.Context, admin.Host, uint64) (loan directory.Loan, _ error) {
	for i := range 100 {
		loan.Blobs = append(loan.Blobs, storage.Blob{Label: fmt.Sprint("coins-", i), Size: 1 << 30})
	}
	loan.At = storage.Position{Index: l.applied(), Term: 1}
	return loan, nil
}

func (l fullLink) Piece(ctx context.Context, _ admin.Host, _ admin.Form, _ storage.Blob, _ int64) ([]byte, error) {
	defer l.set(func() { l.fetched["coins"]++ })
	return l.piece, l.carry(ctx, len(l.piece))
}

func TestABaseDoesNotCrowdTheLogsOffAFullLink(t *testing.T) {
	withRig(t, func(r *rig) {
		link := fullLink{r, rate.NewLimiter(32<<20, 64<<10), make([]byte, admin.PieceBytes)}
		ctx, cancel := context.WithCancel(r.t.Context())
		var shipping sync.WaitGroup
		shipping.Go(func() {
			Ship(ctx, Config{Cluster: r.Cluster, Credential: r.credential, Nodes: link, Store: r.store, Log: slog.New(slog.DiscardHandler), BaseEvery: time.Hour, BytesPerSecond: DefaultBytesPerSecond})
		})
		var worstMS int64
		for range 30 {
			time.Sleep(second)
			worstMS = max(worstMS, r.status().BehindMS)
		}
		cancel()
		shipping.Wait()
		r.t.Logf("the logs were up to %d ms behind, and %d pieces were copied", worstMS, r.fetched["coins"])
		if worstMS > 5000 || r.fetched["coins"] < 100 {
			r.t.Error("want at most 5 s, and at least 100 of the 180 pieces that there is room for")
		}
	})
}
