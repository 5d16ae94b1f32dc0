//go:build long || tooling

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 238. A leader that is cut off logs what its link needs three seconds to send once, and then reboots with two followers.
// All five must vote, so that log wins, and all five must get it. The leader pushed it whole to the two proven ones in every term, and so choked its link.
func TestAllFiveFetchALongEndThatWasNeverCommitted(t *testing.T) {
	const entries, entryBytes = 12, 256 << 10
	d := newDrama(t, 0, func(p *plan) {
		p.siteBytesPerSecond, p.replica.ChunkBytes = 1<<20, 4<<10
		p.conditions.InOrder, p.conditions.Jitter = false, 20*time.Millisecond
	})
	d.expect("settle every payment", patience, d.traffic.stop())
	var old *node
	atLeaderOf(protocol.Map)(&d.injector.selector, func(leader ...*node) {
		d.injector.inflict(isolation, leader, 100*time.Millisecond)
		old = leader[0]
		old.Do(func() {
			for range entries {
				old.server().Replica().Propose(clustermap.Command{Token: strings.Repeat("x", entryBytes)}.Encode())
			}
		})
	})
	d.World.Run(100 * time.Millisecond) // enough for a sync, and not for an election
	followers := slices.DeleteFunc(d.keeper.replicas(), func(n *node) bool { return n == old })
	powerCut.inject(d.injector, append(followers[:2], old))()
	d.expect("become whole", patience, d.cluster.allWell)
	if committed := d.replica(protocol.Map, 0).inspect().Replica.Committed; committed < entries {
		t.Errorf("only %d entries are committed, so the long end was dropped", committed)
	}
	const needed = (protocol.Sites - 1) * entries * entryBytes
	if sent := d.cluster.uplinks[old.Node.Site].Carried; sent > needed*3/2 {
		t.Errorf("the leader's site sent %d bytes, where its followers needed %d", sent, needed)
	}
	t.Log("whole at", d.Now())
}
