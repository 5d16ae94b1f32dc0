package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/env"
)

// stepWatcher sees each step of a replica.
type stepWatcher struct {
	*Replica
	stepped func(writeWasDue, couldApply, applied bool)
}

func (w stepWatcher) Step() time.Duration {
	if w.suspended || w.machine == nil || w.self.Leads {
		return w.Replica.Step()
	}
	due, could, before := w.raft.WriteIsDue(), w.raft.CanApply(), w.raft.Applied()
	next := w.Replica.Step()
	w.stepped(due, could, w.raft.Applied() != before)
	return next
}

func TestAFollowerBeginsAWriteBeforeItAppliesAndStillApplies(t *testing.T) {
	g, both := foundGroup(t, 1, smallLimits), 0
	g.wrap = func(n *node, e env.Env, open func(env.Env) (*Replica, error)) (env.Process, error) {
		r, err := open(e)
		waited := false
		return stepWatcher{r, func(writeWasDue, couldApply, applied bool) {
			if writeWasDue && couldApply && !applied {
				both++
			}
			g.require(!waited || applied, "%s has put off applying twice", n)
			waited = couldApply && !applied
		}}, err
	}
	g.start(g.nodes...)
	g.Run(10 * time.Second)
	g.require(both > 0, "no follower ever saved first")
}
