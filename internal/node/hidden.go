package node

import (
	"context"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/admin"
)

// hiddenPatience lets the map first try another leader of its own.
const hiddenPatience = 2 * timing.Recover

func (n *node) noteAsked() { n.asked.Store(true) }

// leadInSight has a leader make way while a job needs its word, and the map does not ask for that: its admin port may be closed
// to all of the map's replicas. The map may also have no majority, which must cost payments little, so each wait is twice the last.
func (n *node) leadInSight(ctx context.Context, leads func() bool, makeWay func()) {
	for waited, patience := time.Duration(0), hiddenPatience; sleep.UntilBeat(ctx, admin.PollInterval); {
		switch waited += admin.PollInterval; {
		case n.asked.Swap(false) || !n.Cluster.Map().AwaitsLeaderOf(n.Self):
			waited, patience = 0, hiddenPatience
		case !leads():
			waited = 0
		case waited >= patience:
			n.Log.Warn("a job needs this leader's report, and no replica of the map has asked for it, so it makes way", "remedy", "check that they reach its admin port")
			makeWay()
			waited, patience = 0, 2*patience
		}
	}
}
