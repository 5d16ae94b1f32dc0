package consensus

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A link that is sized for the usual load has little room for a failover's backlog, and nearly all that it carries is four copies of
// the log. So a new leader that has a backlog sends only two, to its nearest followers, and each of those passes its copy on to one other.
//
// Entries that are passed on are taken as those of a pull are, and are acknowledged to the leader as usual. It is not done at other
// times, since a lost packet then holds up two followers, and since a leader with a thin link should be replaced.
// It also adds work for the very two followers on which commits wait. If their processors are busy, the group then carries less than its
// usual load. So it is not done after a sound leader has handed over either, whose small backlog any link soon clears.

// Entries are passed on for leastPassing into a term, and then while the leader's link has a queue of fullLink, up to mostPassing.
const leastPassing, mostPassing, fullLink = timing.GiveUp, 3 * timing.Recover, timing.Tick / 2

// passing says whether a term's entries are passed on.
type passing struct {
	backlog  bool          // more than a chunk has been uncommitted at once
	idleTrip time.Duration // to the followers, as the term began
	until    time.Duration
}

func newPassing(v *peers.Table) passing {
	return passing{idleTrip: v.FollowerTrip(), until: v.Now + leastPassing}
}

// due is false while nothing commits, since those who pass entries on may be the cause.
func (p *passing) due(n *Node) bool {
	v := n.Table
	if n.hard.Term == n.calmTerm || v.Now >= min(p.until, n.roleAt+mostPassing) {
		return false
	}
	if v.FollowerTrip() > p.idleTrip+fullLink {
		p.until = max(p.until, v.Now+peers.CalmInterval)
	}
	p.backlog = p.backlog || n.tail.bytes(n.hard.Commit, n.tail.lastIndex()) > n.ChunkBytes
	return p.backlog && v.Now-max(n.pushed.addedAt, n.roleAt) <= 2*timing.RoundTrip
}

// A parcel is entries that are about to be sent to a follower.
type parcel struct {
	to      protocol.Host
	entries *Entries
}

// flush sends the parcels that one call into the library has made.
func (r *replication) flush() {
	if len(r.parcels) == 0 {
		return
	}
	near := r.passers()
	for i := 0; i+2 < len(near); i++ {
		via, to := near[i], near[i+2]
		for at, first := range r.parcels {
			if second := slices.Index(r.parcels, parcel{to.Host, first.entries}); first.to == via.Host && second >= 0 {
				marked := *first.entries
				marked.PassTo = protocol.SetOf(to.Site)
				r.parcels[at].entries, r.parcels[second].entries = &marked, nil
				r.followers[to.Host].passedUntil = r.node.Table.Now + timing.RoundTrip
			}
		}
	}
	for _, p := range r.parcels {
		if p.entries != nil {
			r.node.Send(p.to, p.entries)
		}
	}
	clear(r.parcels)
	r.parcels = r.parcels[:0]
}

// passers returns the followers that we hear, if entries are now to be passed on. The first two do that for the others.
// They are the nearest, leaving out the last leader.
func (r *replication) passers() (near []*peers.Peer) {
	n, v := r.node, r.node.Table
	if !r.passing.due(n) {
		return nil
	}
	for p := range v.Others {
		if p.Voter && p.Host == protocol.Host(p.Site) && v.Heard(p, timing.Repeat) && v.InTouch(p) {
			near = append(near, p)
		}
	}
	fitness := func(p *peers.Peer) peers.Fitness {
		if p.ID == n.lastLeader {
			return peers.Unable
		}
		return p.Fitness
	}
	slices.SortStableFunc(near, func(p, q *peers.Peer) int {
		return cmp.Or(cmp.Compare(fitness(q), fitness(p)), cmp.Compare(n.earlyCommit.trips[p.Host], n.earlyCommit.trips[q.Host]))
	})
	return near
}

// passOn does a follower's part. The leader's word on its own disk is good only from the leader.
func (c *Config) passOn(e *Entries) {
	for p := range c.Table.Others {
		if e.PassTo.Has(p.Site) {
			c.Send(p.Host, &Entries{Leader: e.Leader, Term: e.Term, Commit: e.Commit, Part: Passed, Run: e.Run})
		}
	}
}
