package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
)

// busyNodes have logs in which so many entries stand for a full run of 8 MiB. They send 100 MB a second, and read 400.
type busyNodes struct {
	*rig
	runEntries uint64
}

func (n busyNodes) Run(ctx context.Context, h admin.Host, form admin.Form, after, through uint64) ([]byte, error) {
	through = min(through, after+n.runEntries)
	full := map[admin.Form]time.Duration{admin.Content: 84 * time.Millisecond, admin.Sum: 21 * time.Millisecond}[form]
	time.Sleep(full * time.Duration(through-after) / time.Duration(n.runEntries))
	return n.rig.Run(ctx, h, form, after, through)
}

// worstLag ships such logs for two minutes from sites that are 60 ms away, to a store that takes some time for each object.
func (r *rig) worstLag(runEntries uint64, put func() time.Duration) (worst time.Duration) {
	r.roundTrip = 60 * time.Millisecond
	r.store.setHook(func(_ context.Context, name string) (bool, error) {
		if time.Sleep(30 * time.Millisecond); !strings.HasPrefix(name, indexFolder) {
			time.Sleep(put())
		}
		return true, nil
	})
	r.shipFrom(busyNodes{r, runEntries}, time.Hour)
	time.Sleep(20 * time.Second)
	for range 100 {
		time.Sleep(time.Second)
		worst = max(worst, time.Duration(r.status().BehindMS)*time.Millisecond)
	}
	return worst
}

// Each log grows by 28 MB a second, and the store takes 40 MB a second on each connection. The writes end out of turn.
func TestABackupKeepsUpWithLogsThatOneWriteAtATimeCouldNot(t *testing.T) {
	withRig(t, func(r *rig) {
		put := func() time.Duration { return time.Duration(20+time.Now().UnixMilli()%380) * time.Millisecond }
		if worst := r.worstLag(3, put); worst > 5*time.Second {
			t.Errorf("it was %s behind", worst)
		}
		r.wantWhole()
	})
}
