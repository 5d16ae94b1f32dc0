package story

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// showLevel gives some nodes a map with a level.
func (r *cluster) showLevel(level release.Level, nodes ...protocol.Node) {
	topology := layout.Topology()
	topology.Level = level
	for _, node := range nodes {
		host := r.Host(node)
		host.Do(func() { host.Process().(interface{ SetTopology(*protocol.Topology) }).SetTopology(&topology) })
	}
	r.World.Run(time.Millisecond)
}

// payRound spends every coin once, and keeps the new ones.
func (r *cluster) payRound() {
	r.Helper()
	for i := 1; i < len(r.coins); i++ {
		out := r.coin(100)
		if answer := r.pay(coins{r.coins[i]}, coins{out}); answer != protocol.Confirmed {
			r.Fatalf("at %v a payment got the answer %d", r.Now(), answer)
		}
		r.coins[i] = out
	}
}

func (r *cluster) wantGroupsAt(level release.Level) {
	r.Helper()
	r.World.Run(30 * time.Second)
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if report := r.member(node).Report(); report.LogLevel != level || report.Replica.Diverged || !report.Ready || report.RefusedEntries > 0 {
			r.Errorf("%s is at level %d, want %d: %+v", node, report.LogLevel, level, report.Replica)
		}
	}
}

var everyNode = layout.Nodes(protocol.Validator, protocol.Coordinator, protocol.Shard)
