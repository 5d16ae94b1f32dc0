//go:build long || tooling

package story

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

func TestOutcomeThatHasNotArrivedIsNeverExpired(t *testing.T) {
	r := newClusterWith(t, roles.Config{Coordinator: coordinator.Limits{BucketSeconds: 1, VolumeBuckets: 2}})
	old := r.swap(r.coins[1:2], coins{r.coin(100)})
	r.expect(old, protocol.Confirmed)
	home := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(&old.Tag)}
	for range 10 { // each makes a save, and those bind the first one's bucket
		r.expect(r.swapAt(home), protocol.InputAbsent)
		r.World.Run(30 * time.Second)
	}

	r.Filter = func(_, _ protocol.Node, frame []byte) bool { // only a request for a piece of a volume is so short
		return protocol.KindOf(frame) != protocol.KindRaftBulk || len(frame) > 64 || !strings.Contains(string(frame), "volume-")
	}
	wiped := r.Host(home)
	wiped.Disk.Wipe()
	if err := wiped.Start(); err != nil {
		t.Fatal(err)
	}
	r.World.Run(5 * time.Second)
	for site := protocol.Site(1); site < protocol.Sites; site++ { // so that no other will lead
		r.Host(home.At(site)).Do(r.member(home.At(site)).HandOver)
	}
	r.World.Run(5 * time.Second)
	if report := r.member(home).Report(); !report.Leads() || report.Ready || report.Replica.BytesToFetch == 0 {
		t.Fatalf("ready is %v for %+v", report.Ready, report.Replica)
	}
	r.expect(old, protocol.Unavailable)
	fresh := r.swapAt(home)
	fresh.Inputs = r.coins[2:3]
	r.expect(fresh, protocol.Confirmed)

	r.Filter = nil
	if !r.RunUntil(10*time.Second, func() bool { return r.member(home).Report().Ready }) {
		t.Fatal("the archive did not arrive")
	}
	r.expect(old, protocol.Confirmed)
}
