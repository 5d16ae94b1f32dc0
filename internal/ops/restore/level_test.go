package restore_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/release"
)

func TestARestoredMapKeepsTheHighestLevelOfItsCopies(t *testing.T) {
	d := newDesk(t)
	for _, c := range []struct{ furthest, other, want release.Level }{
		{release.Base, release.Base, release.Stamps},
		{release.Stamps, release.Stamps, release.Stamps},
		{release.Stamps, release.Guards, release.Guards},
		{release.Guards, release.Stamps, release.Guards},
	} {
		furthest, other := d.Cluster.Map().Next(), d.Cluster.Map().Next()
		furthest.Topology.Level, other.Topology.Level = c.furthest, c.other
		if got := must(furthest.ForRestore(5, time.Now(), other)).Topology.Level; got != c.want {
			t.Errorf("copies of levels %d and %d give level %d, want %d", c.furthest, c.other, got, c.want)
		}
	}
}

func TestARestoreKeepsALevelThatOnlyTheLogsHaveReached(t *testing.T) {
	s := newStory(t).audit()
	s.Level = release.Stamps
	if r := s.restore(); r.Report.Level != release.Newest {
		t.Errorf("logs of the newest level are restored at level %d", r.Report.Level)
	}
}
