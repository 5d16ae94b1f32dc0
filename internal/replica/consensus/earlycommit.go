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
// It costs frames, so a follower asks only while somebody at its site is waiting for its
// entries, and then asks only the leader and the one follower whose word will reach it first.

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
	node        *Node
	wantedUntil time.Duration
	trips       [protocol.Hosts]time.Duration // the shortest round trips of late
	tellAt      time.Duration                 // when a leader is to tell of its last write, or 0
}

// WantEarlyCommits says that somebody at this site is waiting for the entries that we apply.
func (n *Node) WantEarlyCommits() { n.earlyCommit.wantedUntil = n.View.Now + wantedFor }

func (c *earlyCommit) hear(p *peers.Peer) {
	if trip := &c.trips[p.Host]; *trip == 0 {
		*trip = p.RoundTrip
	} else if p.RoundTrip > 0 {
		*trip = min(*trip+tripDrift, p.RoundTrip)
	}
}

// wanted returns the sites from which we want an [Ack] for each write.
func (c *earlyCommit) wanted() (sites protocol.SiteSet) {
	n, v := c.node, c.node.View
	if v.Now >= c.wantedUntil || n.term.leader == 0 || n.leads() {
		return 0
	}
	leader, quickest := n.term.leader.Site(), peers.Never
	for p := range v.Others {
		acks := p.Term == n.hard.Term && p.HasLeader && !p.Leads && p.Voter && !p.Recovering && !p.CatchingUp
		way := p.LeaderTrip + c.trips[p.Site]
		if !v.Own.WantsAcks.Has(p.Site) {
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
func (c *earlyCommit) synced(index uint64, queuedAt time.Duration) {
	n := c.node
	if n.leads() && (c.tellAt == 0 || c.carried()) {
		c.tellAt = queuedAt + ackDelay
	}
	if c.record(Ack{From: n.id, Term: n.hard.Term, Index: index}); !n.leads() {
		c.tell()
	}
}

// carried reports whether the leader's last entries told of all that its disk holds.
func (c *earlyCommit) carried() bool {
	n := c.node
	return n.term.replication.last != nil && n.term.replication.last.Synced == n.term.acks[n.id.Site()].Index
}

// tell sends our furthest acknowledgement to the followers that want it.
func (c *earlyCommit) tell() {
	n, v := c.node, c.node.View
	ack := n.term.acks[n.id.Site()]
	for p := range v.Others {
		if ack.Index > 0 && p.WantsAcks.Has(n.id.Site()) && v.Heard(p, peers.TouchTimeout) {
			n.Send(p.Host, &ack)
		}
	}
}

// step sends an acknowledgement that was held back, and returns when to step again.
func (c *earlyCommit) step() time.Duration {
	n := c.node
	if c.tellAt > n.View.Now {
		return c.tellAt
	}
	if c.tellAt > 0 && n.leads() && !c.carried() {
		c.tell()
	}
	c.tellAt = 0
	return peers.Never
}

// record keeps a site's furthest acknowledgement in our term.
func (c *earlyCommit) record(ack Ack) {
	n := c.node
	if known := &n.term.acks[ack.From.Site()]; ack.Term == n.hard.Term && (ack.From != known.From || ack.Index > known.Index) {
		*known = ack
	}
}

// commit moves a follower's commit index up to what the acknowledgements prove.
func (c *earlyCommit) commit() {
	n, t := c.node, &c.node.term
	if t.leader == 0 || n.role != raft.StateFollower || t.matched <= n.hard.Commit {
		return
	}
	// Only as far as our log is known to be the leader's do the others' indexes name our entries.
	var held [protocol.Sites]uint64
	for site, ack := range t.acks {
		if n.members.Voters.Has(ack.From) {
			held[site] = min(ack.Index, t.matched)
		}
	}
	slices.Sort(held[:])
	index := held[protocol.Sites-protocol.Majority]
	// An entry of an earlier term can be replaced even when a majority holds it (figure 8 of the Raft paper).
	if index > n.hard.Commit && n.tail.at(index).Term == n.hard.Term && c.votersStand(index) {
		n.Logger.Debug("committed early")
		n.commitTo(index, t.leader)
	}
}

// votersStand reports whether the voters that we know are the ones who decide every entry up to an index.
func (c *earlyCommit) votersStand(through uint64) bool {
	n := c.node
	unapplied := n.tail.between(n.applied.Index, through)
	return !n.members.Joint() && !slices.ContainsFunc(unapplied, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 })
}
