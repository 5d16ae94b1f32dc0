//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// No replica knows whose archive answers.
func TestALeaderWhoseArchiveIsAwayMakesWay(t *testing.T) {
	r := newClusterWith(t, roles.Config{Coordinator: coordinator.Limits{BucketSeconds: 1, VolumeBuckets: 2}})
	old := r.swap(r.coins[1:2], coins{r.coin(100)})
	r.expect(old, protocol.Confirmed)
	home := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(&old.Tag)}
	for range 10 { // each makes a save, and those bind the first one's bucket
		r.expect(r.swapAt(home), protocol.InputAbsent)
		r.World.Run(30 * time.Second)
	}
	r.mount = func(dir storage.FS) storage.FS { return awayDir{dir, new(true)} }
	r.Host(home).Kill()
	if err := r.Host(home).Start(); err != nil {
		t.Fatal(err)
	}
	r.World.Run(2 * time.Minute)
	for began := r.Now(); r.submit(old) != protocol.Confirmed; r.World.Run(time.Second) {
		if r.Now()-began > time.Minute {
			t.Fatal("an outcome that four sites can read has had no answer for a minute")
		}
	}
}
