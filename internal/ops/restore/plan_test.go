package restore

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 2491. A job that is called off as it starts gives its group's number back, and its hosts keep their directories.
func TestARecordAddsAGroupOnlyIfItsJobBeganAfterTheNewestMap(t *testing.T) {
	const version = 7
	newest := &clustermap.Map{Version: version}
	for _, role := range []protocol.Role{protocol.Coordinator, protocol.Shard} {
		for generation, want := range map[uint64]bool{version - 1: false, version + 1: true} {
			p := planning{source: new(backup.Source), maps: []*clustermap.Map{newest}, newest: newest}
			p.records = []*record{{node: protocol.Node{Role: role, Group: 1}, generation: generation}}
			if got := slices.Contains(p.groups(), backup.Group{Role: role, Number: 1}); got != want {
				t.Errorf("beside version %d, a %s of generation %d makes a group: %t", version, role, generation, got)
			}
		}
	}
}
