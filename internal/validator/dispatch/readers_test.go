package dispatch_test

import (
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestALookUpNeedsTheLeadersWordAndAnotherSitesForTheSameTerm(t *testing.T) {
	leader, backer := protocol.Reader{Term: 2, Leads: true}, protocol.Reader{Term: 2, Site: 1}
	for name, c := range map[string]struct {
		readers []protocol.Reader
		replies int
	}{
		"both":                    {[]protocol.Reader{leader, backer}, 1},
		"the backer first":        {[]protocol.Reader{backer, leader}, 1},
		"the leader twice":        {[]protocol.Reader{leader, leader}, 0},
		"two followers":           {[]protocol.Reader{backer, {Term: 2, Site: 2}}, 0},
		"one replica in two ways": {[]protocol.Reader{leader, {Term: 2}}, 0},
		"an earlier term":         {[]protocol.Reader{leader, {Term: 1, Site: 1}}, 0},
	} {
		b, id := newBench(t), uint64(0)
		topology := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}.Topology()
		topology.Level = release.Columns
		b.host.Do(func() { b.d.SetTopology(&topology) })
		b.Run(timing.Recover)
		filter := b.Filter
		b.Filter = func(from, to protocol.Node, frame []byte) bool {
			if m, _ := protocol.Decode(frame); m.Kind() == protocol.KindLookup && !isTrial(frame) {
				id = m.(*protocol.Lookup).ID
			}
			return filter(from, to, frame)
		}
		b.lookUp()
		for _, reader := range c.readers {
			b.Run(timing.Tick)
			b.hear(protocol.Node{Role: protocol.Shard, Site: reader.Site}, &protocol.Coins{ID: id, States: []protocol.CoinState{protocol.CoinUnspent}, Reader: reader})
		}
		if b.Run(timing.RoundTrip); b.replies != c.replies {
			t.Errorf("%s: %d replies, want %d", name, b.replies, c.replies)
		}
	}
}
