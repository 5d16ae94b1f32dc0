package peers

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// Leadership is the section that package leadership fills in.
type Leadership struct {
	HasLeader       bool
	WantsHeartbeats bool // its leader is silent or slow, so it wants fresh heartbeats from all
	Idle            bool // its group has had no work for a while, so its heartbeats come every CalmInterval
	WantsLog        bool // its peers are to offer it the entries that it lacks, if they doubt the leader too
	WantsSample     bool // from a leader: it is ready to hand over to the preferred site, if that can send a [Sample]
	Blames          bool // it has just been told that the leader is not delivering
	Unechoed        bool // it gets a validator's trials, and the leader does not echo them when it passes them on
	Gaining         bool // it is behind, and has lately come nearer
	Slow            bool // most of its peers' machines are clearly quicker, and that would hold up a leader
	Fitness         Fitness
	Rank            int              // of its site, in its own copy of the ranking
	Reach           protocol.SiteSet // the peers that it is in touch with
	Sampled         protocol.SiteSet // the peers whose [Sample] has just arrived
	MajorityTrip    time.Duration    // its round trip to its quickest majority, or a longer one of late; zero if unknown
	Stall           time.Duration    // how late its loop has lately been for its timers
	Trip            time.Duration    // see [Table.FollowerTrip]; more if it keeps being stopped
	Backlog         time.Duration    // how long requests now wait for its loop
	Speed           int              // the least [env.Load.Speed] that it has lately had; zero if unknown, or if its machine is full
	Complaint       uint64           // the last term whose leader it found too slow, or did not hear
	Successor       ID               // from a leader: who should stand as soon as it holds the whole log
}

// Pause returns by how much the sender's next heartbeat will be later than usual.
func (l *Leadership) Pause() time.Duration {
	if l.Idle {
		return CalmInterval - HeartbeatInterval
	}
	return 0
}

// Fitness is how good a leader a replica would make.
type Fitness uint8

// The grades of fitness, worst first.
const (
	Unable    Fitness = iota // it has no state machine or no vote, or is about to stop
	Deposed                  // it was the last leader, and whatever unseated it is likely to do so again; or its disk hangs
	Demoted                  // it has lately lost the leadership for not committing on time
	Reluctant                // it lacks files, or is slow to save or apply
	Willing
)

// A Sample is a large frame that travels as entries do. It shows that its sender could deliver a log. A site that has
// failed as the leader sends them until one arrives, and the preferred site sends one when the leader is ready to hand over.
type Sample struct{}

// Code writes or reads the padding that is all of a sample.
func (*Sample) Code(c *wire.Codec, _ protocol.Site) { c.Fixed(make([]byte, protocol.JumboBytes)) }
