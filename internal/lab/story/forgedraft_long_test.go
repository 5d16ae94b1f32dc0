//go:build long || race

package story

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A follower's real frames to its peers are sent again, with one number at a time made extreme.
func TestNoReplicasFrameWithAnExtremeNumberStopsItsGroup(t *testing.T) {
	thief := protocol.Node{Role: protocol.Coordinator, Site: thiefSite}
	record := func(r *cluster) map[string][]byte {
		frames := map[string][]byte{} // the last of each kind
		r.Filter = func(from, to protocol.Node, frame []byte) bool {
			if from == thief && protocol.KindOf(frame).IsRaft() {
				frames[fmt.Sprintf("%x to %s", frame[:2], to.Site)] = frame
			}
			return true
		}
		r.World.Run(2 * time.Second)
		r.Filter = nil
		return frames
	}
	samples := record(newCluster(t))
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		if name[len(name)-1] > 'b' { // the leader and one follower will do
			continue
		}
		for field := 0; numberAt(samples[name], field) < len(samples[name]); field++ {
			if withinPadding(samples[name], numberAt(samples[name], field)) {
				continue
			}
			for _, n := range []uint64{protocol.MaxStep, storage.MaxPosition} {
				t.Run(fmt.Sprintf("%s field %d is %#x", name, field, n), func(t *testing.T) {
					t.Parallel()
					r := newCluster(t)
					frame := record(r)[name]
					forged := slices.Concat(frame[:numberAt(frame, field)], binary.AppendUvarint(nil, n), frame[numberAt(frame, field+1):])
					host := r.Host(thief.At(protocol.Site(name[len(name)-1] - 'a')))
					host.Do(func() { _ = host.Process().Receive(thief, forged) })
					r.World.Run(5 * time.Second)
					r.Host(thief.At(0)).Kill() // so that there must be an election
					r.expectRecovery(n, r.coins[1])
				})
			}
		}
	}
}
