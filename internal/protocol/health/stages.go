package health

import (
	"slices"
	"time"
)

// A Stage is something for which payments wait at one node.
type Stage string

// A validator's stages follow one another. Settling holds the coordinator's Starting, and then the longer of its Voting and its
// own log. Voting in turn holds the shard's log. A log's time is Replicating and then Witnessing, and Syncing is part of the first.
const (
	InQueue   Stage = "queue"  // at a validator, until a worker takes the payment
	Verifying Stage = "verify" // until its batch is complete and verified
	Stamping  Stage = "stamp"  // from then until a checker's stamp is there
	Settling  Stage = "settle" // from then until its coordinator has answered

	Starting Stage = "start" // at a coordinator's leader, until there is room for the payment in a batch
	Voting   Stage = "votes" // from then until one shard has voted

	Replicating Stage = "quorum"  // from an entry's proposal until a majority has saved it, and the leader applies it
	Witnessing  Stage = "witness" // from then until a follower has the same results
	Applying    Stage = "apply"   // the work of applying an entry, at any replica
	Syncing     Stage = "disk"    // one sync of a replica's file

	HeldUp Stage = "core" // each time that a node's loop ran late, for want of a processor or behind its own work
)

// Stages lists them all, in that order.
var Stages = []Stage{InQueue, Verifying, Stamping, Settling, Starting, Voting, Replicating, Witnessing, Applying, Syncing, HeldUp}

// StageWaits are one node's waits at one stage.
type StageWaits struct {
	Stage Stage  `json:"stage"`
	Peer  string `json:"peer,omitempty"` // the shard, for [Voting]
	All   Waits  `json:"all"`
	// Recent has those that ended in the last Span, and Open how long those that have not ended have lasted.
	Recent Waits         `json:"recent,omitzero"`
	Span   time.Duration `json:"span_ns,omitzero"`
	Open   Waits         `json:"open,omitzero"`
}

// StageOf returns the node's waits at a stage that has no peer.
func (r Report) StageOf(stage Stage) StageWaits {
	if at := slices.IndexFunc(r.Stages, func(w StageWaits) bool { return w.Stage == stage }); at >= 0 {
		return r.Stages[at]
	}
	return StageWaits{}
}

// meterPeriod is how often a [Meter] forgets. So what it calls recent covers one to two of these.
const meterPeriod = 3 * time.Second

// A Meter gathers the waits at one stage. Its clock starts from zero, and never goes back.
type Meter struct {
	all    Waits
	period time.Duration // the number of the present one
	began  [2]Waits      // what all was when the last period began, and when this one did
}

// Add records n equal waits that end now.
func (m *Meter) Add(now, wait time.Duration, n int) {
	m.turn(now)
	m.all.Add(wait, n)
}

func (m *Meter) turn(now time.Duration) {
	switch period := now / meterPeriod; {
	case period == m.period+1:
		m.period, m.began = period, [2]Waits{m.began[1], m.all}
	case period > m.period:
		m.period, m.began = period, [2]Waits{m.all, m.all}
	}
}

// Report returns the waits so far, and changes nothing. The caller adds any that are open.
func (m Meter) Report(stage Stage, now time.Duration) StageWaits {
	m.turn(now)
	w := StageWaits{Stage: stage, All: m.all, Span: min(now, meterPeriod+now%meterPeriod)}
	w.Recent.AddGrowth(m.began[0], m.all)
	return w
}
