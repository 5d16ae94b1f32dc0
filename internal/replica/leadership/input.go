package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/peers"
)

// An Input is all that this package is told of its replica. It only reads the table and the heartbeat.
type Input struct {
	*peers.Table
	// Own is our own heartbeat. We judge ourselves by it as the peers do, so that all agree on whose turn it is.
	Own *peers.Heartbeat

	Leader        peers.ID      // of our term, or 0 if none is known
	LeaderHeardAt time.Duration // when its last heartbeat or entry arrived
	Wall          time.Time     // our own time of day
	Load          env.Load
	Stopping      bool // the process is to end as soon as we no longer lead
	Full          bool // as many entries wait to be applied as may, so we ask for no more
	OutOfTurn     bool // groups may not now return to their preferred sites
}

func (v *Input) allFive() bool { return v.AllFive(v.Own.Rejoin) }

func (v *Input) keepsUp(p *peers.Peer) bool { return v.KeepsUp(p, &v.Own.Log) }
