package peers

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Log is the section that package consensus fills in.
type Log struct {
	Term        uint64
	DurableTerm uint64           // the term that is on its disk
	Last        storage.Position // even if it is not yet on its disk
	Commit      storage.Position
	Applied     uint64
	Acked       uint64           // how far its disk holds the log of this term's leader
	Base        storage.Position // it can send the entries after this when asked
	PushBase    storage.Position // as the leader, it sends the entries after this unasked

	Leads      bool
	Stands     bool // as a candidate in this term
	Voter      bool // as far as it knows
	CatchingUp bool // it asks for entries, and wants none unasked

	WantsAcks  protocol.SiteSet // the sites that should tell it of each write to their disks
	LeaderTrip time.Duration    // its round trip to the leader

	// Delay is how long its oldest unfinished work has waited. A leader counts from an
	// entry's proposal until it is applied, which takes in its links, its loop and its
	// disk. A follower counts the time that it takes to save an entry or to apply one.
	Delay time.Duration
	// WriteTime is about the longest that its last few writes to the log have taken. One slow write alone does not count.
	WriteTime time.Duration
	// Throughput is how many bytes of entries it has lately applied in a second.
	Throughput int
}

// WritesAllowed is for how many writes a timeout leaves room. An entry that just misses a write waits for two,
// and each may take twice as long as is usual.
const WritesAllowed = 4

// HangTimeout returns for how long a replica may save or apply one entry before it counts as down. One that is no slower than most never does.
func (t *Table) HangTimeout() time.Duration { return max(TouchTimeout, WritesAllowed*t.WriteTime) }

// Hung reports whether a replica follows, and has passed [Table.HangTimeout].
func (t *Table) Hung(l *Log) bool { return !l.Leads && l.Delay >= t.HangTimeout() }

// KeepsUp reports whether a peer follows us, as the leader, and is not far behind.
func (t *Table) KeepsUp(p *Peer, own *Log) bool {
	return t.InTouch(p) && t.Heard(p, CalmInterval) && p.Term == own.Term && !p.Recovering && !p.CatchingUp &&
		p.Applied >= own.PushBase.Index
}

// Follows is [Table.KeepsUp] on a network of any speed. On a slow one every heartbeat is older than the
// entries that we push, so we go by the peer's word that it is not behind.
func (t *Table) Follows(p *Peer, own *Log, slack time.Duration) bool {
	return t.KeepsUp(p, own) || slack > 0 && t.Answers(p, slack) && p.Term == own.Term && p.HasLeader && !p.Recovering && !p.Behind && p.Applied >= p.PushBase.Index
}

// CatchUpRate returns the bytes a second below which a replica that is behind never paces its fetching: half as many again as the
// log grows by. With less it might never catch up, and any delay that varies looks like a queue. The leader sends it nothing
// meanwhile, so most of this is no new traffic. If the leader is not heard, its followers tell how fast the log grows.
func (t *Table) CatchUpRate() int {
	growth := 0
	for p := range t.Others {
		switch {
		case !t.Heard(p, TouchTimeout):
		case p.Leads:
			return p.Throughput * 3 / 2
		case p.Ready && !p.Behind:
			growth = max(growth, p.Throughput)
		}
	}
	return growth * 3 / 2
}
