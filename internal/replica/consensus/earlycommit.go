package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A follower usually learns of a commit from the leader, a round trip after the entry
// reached it. If two other voters tell it what their disks hold, it can apply Raft's rule
// itself: an entry of this term that a majority holds is committed. That is an early commit.
//
// It costs frames, so a follower asks only while the leader is waiting for it to bear out
// entries, and then asks only the leader and the one follower whose word will reach it first.
// It also asks while the group is idle. That costs almost nothing, and the next payments would else wait until it had asked.

const (
	// wantedFor is how long one call of [Node.WantEarlyCommits] lasts.
	wantedFor = 5 * time.Second
	// ackDelay is how long after a write began a leader holds back the news of it, which its next entries or
	// its next write may bring as well. The second follower's word takes longer still.
	ackDelay = 12 * time.Millisecond
	// tripDrift is how much one heartbeat can lengthen our estimate of a round trip.
	tripDrift = time.Millisecond
	// switchMargin is by how much another follower's round trips must be shorter, for us to ask it instead.
	switchMargin = 4 * time.Millisecond
)

// earlyCommit is a replica's part in early commits, as the one who asks or who tells.
type earlyCommit struct {
	*Config
	heard       termAcks
	wantedUntil time.Duration
	trips       [protocol.Hosts]time.Duration // the shortest round trips of late
	tellAt      time.Duration                 // when a leader is to tell of its last write, or 0
}

// termAcks is what is known of the sites' disks in one term.
type termAcks struct {
	acks    [protocol.Sites]Ack // the furthest from each site, our own included
	carried uint64              // our own, as the last entries that we sent as the leader told of it
}

// carry returns our furthest acknowledgement, for the leader's next entries to tell of.
func (c *earlyCommit) carry(self peers.ID) uint64 {
	c.heard.carried = c.heard.acks[self.Site()].Index
	return c.heard.carried
}

// carried reports whether the leader's last entries told of all that its disk holds.
func (c *earlyCommit) carried(self peers.ID) bool {
	return c.heard.carried == c.heard.acks[self.Site()].Index
}

// WantEarlyCommits says that somebody is waiting for the entries that we apply.
func (n *Node) WantEarlyCommits() { n.earlyCommit.wantedUntil = n.Table.Now + wantedFor }

func (c *earlyCommit) hear(p *peers.Peer) {
	if p.Leads && p.Idle {
		c.wantedUntil = c.Table.Now + wantedFor
	}
	if trip := &c.trips[p.Host]; *trip == 0 {
		*trip = p.RoundTrip
	} else if p.RoundTrip > 0 {
		*trip = min(*trip+tripDrift, p.RoundTrip)
	}
}

// wanted returns the sites from which we want an [Ack] for each write.
func (c *earlyCommit) wanted(at logState) (sites protocol.SiteSet) {
	v := c.Table
	if v.Now >= c.wantedUntil || at.leader == 0 || at.leads() {
		return 0
	}
	leader, quickest := at.leader.Site(), peers.Never
	for p := range v.Others {
		acks := p.Term == at.term && p.HasLeader && !p.Leads && p.Voter && !p.Recovering && !p.CatchingUp
		way := p.LeaderTrip + c.trips[p.Host]
		if !c.published.WantsAcks.Has(p.Site) {
			way += switchMargin
		}
		if acks && v.InTouch(p) && way < quickest {
			sites, quickest = protocol.SetOf(leader, p.Site), way
		}
	}
	return sites
}

// synced notes that our disk holds the log of this term's leader up to an index, by a write that
// was queued at the given time. A recovering replica must not call it.
func (c *earlyCommit) synced(at logState, index uint64, queuedAt time.Duration) {
	if at.leads() && (c.tellAt == 0 || c.carried(at.id)) {
		c.tellAt = queuedAt + ackDelay
	}
	c.record(at.term, Ack{From: at.id, Term: at.term, Index: index})
	if !at.leads() {
		c.tell(at)
	}
}

// tell sends our furthest acknowledgement to the followers that want it.
func (c *earlyCommit) tell(at logState) {
	v := c.Table
	ack := c.heard.acks[at.id.Site()]
	for p := range v.Others {
		if ack.Index > 0 && p.WantsAcks.Has(at.id.Site()) && v.Heard(p, peers.TouchTimeout) {
			c.Send(p.Host, &ack)
		}
	}
}

// step sends an acknowledgement that was held back, and returns when to step again.
func (c *earlyCommit) step(at logState) time.Duration {
	if c.tellAt > c.Table.Now {
		return c.tellAt
	}
	if c.tellAt > 0 && at.leads() && !c.carried(at.id) {
		c.tell(at)
	}
	c.tellAt = 0
	return peers.Never
}

// record keeps a site's furthest acknowledgement in our term.
func (c *earlyCommit) record(term uint64, ack Ack) {
	known := &c.heard.acks[ack.From.Site()]
	if ack.Term == term && (ack.From != known.From || ack.Index > known.Index) {
		*known = ack
	}
}

// proven returns the index that the acknowledgements prove to be committed, if we follow and that is news. Otherwise it returns 0.
func (c *earlyCommit) proven(at logState) uint64 {
	if at.leader == 0 || at.role != raft.StateFollower || at.matched <= at.commit {
		return 0
	}
	// Only as far as our log is known to be the leader's do the others' indexes name our entries.
	var held [protocol.Sites]uint64
	for site, ack := range c.heard.acks {
		if at.members.Voters.Has(ack.From) {
			held[site] = min(ack.Index, at.matched)
		}
	}
	slices.Sort(held[:])
	index := held[protocol.Sites-protocol.Majority]
	// An entry of an earlier term can be replaced even when a majority holds it (figure 8 of the Raft paper).
	if index > at.commit && at.tail.at(index).Term == at.term && votersStand(at, index) {
		c.Logger.Debug("committed early")
		return index
	}
	return 0
}

// votersStand reports whether the voters that we know are the ones who decide every entry up to an index.
func votersStand(at logState, through uint64) bool {
	unapplied := at.tail.between(at.applied, through)
	return !at.members.Joint() && !slices.ContainsFunc(unapplied, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 })
}
