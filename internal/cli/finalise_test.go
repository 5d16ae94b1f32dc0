package cli

import (
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestNoLevelIsRaisedWhileANodeLacksTheLast(t *testing.T) {
	old := health.Release{Nodes: []protocol.Node{{Role: protocol.Shard, Site: 4}}}
	old.Levels = release.Levels{Newest: release.Stamps}
	u := clustermap.Upgrade{Sites: [protocol.Sites]clustermap.SiteUpgrade{4: {Releases: []health.Release{old}}}}
	if checkAllWorkAt(release.Guards, u, 0) == nil {
		t.Error("a node of the release before does not stop it")
	}
	if err := checkAllWorkAt(release.Guards, u, protocol.SetOf(4)); err != nil {
		t.Errorf("with that site excused: %v", err)
	}
}
