//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Two faulty sites: the leader of a shard that is being drained cannot reach the leader of the other
// shard, and the site after that one's is dead. The other three replicas would all pass its chunks on.
func TestADrainEndsBesideACutLinkAndADeadSite(t *testing.T) {
	d := newDrama(t, 1, func(p *plan) { p.gathered, p.leaders, p.layout.Shards = false, []int{2, 1, 3}, 2 })
	leaderOf := func(group []*node) protocol.Node { return group[slices.IndexFunc(group, (*node).leads)].Node }
	to, from := leaderOf(d.cluster.groups[1]), leaderOf(d.cluster.groups[2])
	dead := (to.Site + 1) % protocol.Sites
	if dead == from.Site {
		t.Fatalf("%s and %s lead, and not the replicas that their groups prefer", from, to)
	}
	d.changer.(*operator).send(clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: from.Group, Token: "drain", Caller: anOperator})
	d.expect("begin the drain", patience, func() bool { return len(d.keeper.latest.UnderWay()) > 0 })
	d.Cut(func(a, b protocol.Node) bool { return a == from && b == to })
	d.vanish(int(dead))
	d.expect("finish the drain", 2*changeTimeout, func() bool { return len(d.keeper.latest.UnderWay()) == 0 })
}

// One faulty node: a validator gets one part of its audit's reading every eight seconds, which is just enough not to give up.
// Links that flap can do that. A drain must not wait for that audit, which would take over two minutes.
func TestACrawlingAuditDoesNotHoldUpADrain(t *testing.T) {
	d := newDrama(t, 1, func(p *plan) { p.layout.Shards, p.layout.PartBits = 2, 4 })
	v, next := d.replica(protocol.Validator, 0), time.Duration(0)
	d.cluster.intercept(func(_, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		if to != v.Node || kind != protocol.KindTallied {
			return to == v.Node && kind == protocol.KindView
		}
		m, _ := protocol.Decode(frame)
		if tallied := m.(*protocol.Tallied); tallied.Next < tallied.To || d.Now() < next {
			return true
		}
		next = d.Now() + 8*time.Second
		return false
	})
	v.Do(func() { v.Process().(*dispatch.Dispatcher).Audit(func(audit.Result, error) {}) })
	d.changer.(*operator).send(clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: 1, Token: "drain", Caller: anOperator})
	d.expect("begin the drain", patience, func() bool { return len(d.keeper.latest.UnderWay()) > 0 })
	d.expect("finish the drain", changeTimeout, func() bool { return len(d.keeper.latest.UnderWay()) == 0 })
}

// No node is faulty, but a switch of owners takes longer than either the source or the coordinator waits on the reference network.
func TestADrainEndsThoughRoundTripsAreLong(t *testing.T) {
	d := newDrama(t, 1, func(p *plan) { p.layout.Shards, p.layout.PartBits = 2, 4 })
	d.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return 300 * time.Millisecond
	}
	d.World.Run(20 * time.Second)
	d.changer.(*operator).send(clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: 1, Token: "drain", Caller: anOperator})
	d.expect("begin the drain", patience, func() bool { return len(d.keeper.latest.UnderWay()) > 0 })
	d.expect("finish the drain", 4*time.Minute, func() bool { return len(d.keeper.latest.UnderWay()) == 0 })
}
