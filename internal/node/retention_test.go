package node

import (
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestNoCoordinatorOfTheBaseLevelIsShownARetention(t *testing.T) {
	var guard retentionGuard
	guard.current.Store(true)
	for level := range release.Newest + 1 {
		m := &clustermap.Map{Topology: protocol.Topology{Level: level, Retention: protocol.Retention{Seconds: 1}}}
		if shown := guard.topologyOf(m).Retention; (shown.Seconds == 0) != (level == release.Base) {
			t.Errorf("at level %d it is shown %+v", level, shown)
		}
	}
}
