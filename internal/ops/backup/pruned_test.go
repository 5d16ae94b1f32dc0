//go:build long

package backup

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// An overtaken store has something happen before one of its reads.
type overtaken struct {
	*memory
	reads atomic.Int64
	at    int64
	event func()
}

func (o *overtaken) Get(ctx context.Context, name string) ([]byte, error) {
	if o.reads.Add(1) == o.at {
		o.event()
	}
	return o.memory.Get(ctx, name)
}

// Bug 2181.
func TestAPruningThatOvertakesVerifyIsNotDamageAndHidesNone(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}}
	running := must(local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: plan}))
	defer running.Close()
	c := running.Config
	credential, whole := must(must(pki.LoadAuthority(c.AuthorityPath())).Issue(protocol.Backup, "test")), &memory{objects: map[string][]byte{}}
	reader, keys := Reader{whole, credential.Trust, c.Genesis.Digest()}, must(c.OfflineCoinKeys(c.OfflineDir()))
	shipping, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		defer stop()
		await(ctx, func() bool {
			newest, _ := reader.Newest(ctx)
			bases, _ := reader.Bases(ctx, newest)
			return len(bases) > 1
		})
	})
	must(0, Ship(shipping, Config{c, credential, admin.NewBackupClient(c, credential), whole, "", slog.New(slog.DiscardHandler), nil, time.Second, DefaultBytesPerSecond}))
	watching.Wait()
	bases := must(reader.Bases(ctx, must(reader.Newest(ctx))))
	needed := must(reader.base(ctx, bases[0])).files()[0].Pieces.String()

	// verify prunes before one of its reads, and reports whether there were so many.
	verify := func(at int64, base uint64, lost string) (Verified, bool, error) {
		pruned, verified := reader, reader
		store := &overtaken{memory: whole.clone(), at: at}
		store.event = func() {
			must(Prune(ctx, pruned, credential, time.Now()))
			must(0, store.Delete(ctx, lost))
		}
		pruned.Store, verified.Store = store.memory, store
		v, err := Verify(ctx, verified, c, keys, base, func(string) {})
		return v, store.reads.Load() >= at, err
	}
	for at, more := int64(1), true; more; at += 3 {
		v, overtook, err := verify(at, 0, "")
		if more = overtook; err != nil || len(v.Problems) > 0 || !v.Replays {
			t.Fatalf("with a pruning before read %d: %v %v", at, err, v.Problems)
		}
		v, _, err = verify(at, bases[1].Number, "")
		if len(v.Problems) > 0 || err != nil && !strings.HasPrefix(err.Error(), "the store has no base") {
			t.Fatalf("with its base pruned before read %d: %v %v", at, err, v.Problems)
		}
	}
	if v, _, err := verify(1, 0, needed); v.Replays || !strings.Contains(fmt.Sprint(v.Problems), needed) {
		t.Errorf("without %s: %v %v", needed, err, v.Problems)
	}
}
