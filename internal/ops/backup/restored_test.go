package backup

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// The stored map would hide the restored nodes, so the backup would wait for the old ones for ever (bug 570).
func TestTheClusterFileOfARestoreIsRefusedAnOlderStore(t *testing.T) {
	withRig(t, func(r *rig) {
		founded := clustermap.FirstVersion(1)
		for i, step := range []struct {
			role       protocol.Role
			generation uint64
			want       error
		}{
			{protocol.Map, 0, nil},
			{protocol.Map, founded, nil},       // the map has been founded again
			{protocol.Shard, founded + 1, nil}, // and then a replica has moved
			{protocol.Shard, founded, errRestored},
		} {
			node := protocol.Node{Role: step.role}
			endpoint := r.Nodes[node]
			endpoint.Generation = step.generation
			r.Nodes[node] = endpoint
			kill := r.ship(time.Hour)
			time.Sleep(6 * second)
			if err := kill(); !errors.Is(err, step.want) {
				r.t.Errorf("run %d ends with %v", i, err)
			}
		}
	})
}
