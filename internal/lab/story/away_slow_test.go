//go:build long || tooling

package story

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAnArchiveThatIsAwayGivesTryAgainAndIsNotFetched(t *testing.T) {
	r := newClusterWith(t, roles.Config{Coordinator: coordinator.Limits{BucketSeconds: 1, VolumeBuckets: 2}})
	old := r.swap(r.coins[1:2], coins{r.coin(100)})
	r.expect(old, protocol.Confirmed)
	home := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(&old.Tag)}
	save := func(times int) {
		for range times {
			r.expect(r.swapAt(home), protocol.InputAbsent)
			r.World.Run(30 * time.Second)
		}
	}
	save(10)

	away := true
	r.mount = func(dir storage.FS) storage.FS { return awayDir{dir, &away} }
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) == protocol.KindRaftBulk && strings.Contains(string(frame), "volume-") {
			t.Error("a volume is being fetched")
		}
		return true
	}
	for site := range protocol.Site(protocol.Sites) { // or else one whose archive answers would lead
		r.Host(home.At(site)).Kill()
		if err := r.Host(home.At(site)).Start(); err != nil {
			t.Fatal(err)
		}
	}
	if !r.RunUntil(2*time.Minute, func() bool { return r.member(home).Leads() }) {
		t.Fatal("the first site does not lead again")
	}
	r.expect(old, protocol.Unavailable)
	before := r.member(home).Report().Coordinator.SealedBytes
	term := r.member(home).Report().Replica.Term
	save(5) // in which the scrub also meets the volumes
	if now := r.member(home).Report().Replica.Term; now != term {
		t.Errorf("the term went from %d to %d, though no other leader could do better", term, now)
	}
	if report := r.member(home).Report(); !report.Ready || report.Coordinator.SealedBytes <= before {
		t.Errorf("ready is %t, and %d bytes were sealed before and %d after", report.Ready, before, report.Coordinator.SealedBytes)
	}
	away = false
	r.expect(old, protocol.Confirmed)
}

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

// Bug 1640.
func TestALossyLeaderMakesWayThoughArchivesAreAway(t *testing.T) {
	for _, firstAway := range []protocol.Site{0, 1} {
		var leaky protocol.SiteSet
		r := newClusterWith(t, roles.Config{Coordinator: coordinator.Limits{BucketSeconds: 1, VolumeBuckets: 2}})
		home := protocol.Node{Role: protocol.Coordinator}
		for range 11 {
			r.expect(r.swapAt(home), protocol.InputAbsent)
			r.World.Run(30 * time.Second)
		}
		r.leaks = map[protocol.Node]func() protocol.SiteSet{home: func() protocol.SiteSet { return leaky }}
		for site := range protocol.Site(protocol.Sites) {
			r.mount = func(dir storage.FS) storage.FS { return awayDir{dir, new(site >= firstAway)} }
			r.Host(home.At(site)).Kill()
			if err := r.Host(home.At(site)).Start(); err != nil {
				t.Fatal(err)
			}
		}
		r.Latency = func(_, _ protocol.Node) time.Duration { return 20 * time.Millisecond } // so that the leader mostly has work
		if r.World.Run(time.Minute); !r.member(home).Leads() {
			t.Fatal("the first site does not lead")
		}
		leaky = protocol.SetOf(1, 2, 3, 4)
		for began := r.Now(); r.member(home).Leads(); r.submit(r.swapAt(home)) {
			if r.Now()-began > 2*time.Second {
				t.Fatalf("with archives away from site %s on, the lossy leader stays", firstAway)
			}
		}
	}
}

// Bug 2080. The followers lose their leader for long enough to say so, and the winner hears that.
func TestAnElectionEndsThoughEveryArchiveIsAway(t *testing.T) {
	r := newClusterWith(t, roles.Config{Coordinator: coordinator.Limits{BucketSeconds: 1, VolumeBuckets: 2}})
	home := protocol.Node{Role: protocol.Coordinator}
	for range 11 {
		r.expect(r.swapAt(home), protocol.InputAbsent)
		r.World.Run(30 * time.Second)
	}
	r.mount = func(dir storage.FS) storage.FS { return awayDir{dir, new(true)} }
	for site := range protocol.Site(protocol.Sites) {
		r.Host(home.At(site)).Kill()
		if err := r.Host(home.At(site)).Start(); err != nil {
			t.Fatal(err)
		}
	}
	if r.World.Run(time.Minute); !r.member(home).Leads() {
		t.Fatal("the first site does not lead")
	}
	r.Latency = func(_, _ protocol.Node) time.Duration { return 20 * time.Millisecond }
	term := func() uint64 { return r.member(home.At(1)).Report().Replica.Term }
	before, began := term(), r.Now()
	r.Host(home).Kill()
	r.expect(r.swapAt(home), protocol.InputAbsent)
	if waited := r.Now() - began; waited > 2*time.Second {
		t.Errorf("a payment waited %v", waited)
	}
	if r.World.Run(10 * time.Second); term() != before+1 {
		t.Errorf("the term went from %d to %d, for the loss of one leader", before, term())
	}
}
