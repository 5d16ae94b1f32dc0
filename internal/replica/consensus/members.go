package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/peers"
)

// membership is the group's configuration as of the last entry applied.
type membership struct {
	peers.Members
	settled bool // see [Node.Settled]
}

func confState(m peers.Members) *pb.ConfState {
	return &pb.ConfState{Voters: m.Voters.IDs(), Learners: m.Learners.IDs(), VotersOutgoing: m.Outgoing.IDs(), AutoLeave: new(false)}
}

// A change is one step from a site's old identity to its new one.
type change struct {
	step changeStep
	id   peers.ID
	// mapVersion is that of the identity's host, if its replica is moving or has ever moved; see [peers.Members.MovedIn].
	mapVersion uint64
}

type changeStep uint8

const (
	addLearner changeStep = iota + 1
	dropLearner
	beginSwap
	endSwap
)

func (ch *change) code(c *wire.Codec) {
	wire.Number(c, &ch.step)
	wire.Number(c, &ch.id)
	wire.Number(c, &ch.mapVersion)
	c.Require(ch.step >= addLearner && ch.step <= endSwap && ch.id.BelongsAt(ch.id.Site()))
}

// apply returns the members after the change, and the change in Raft's terms, which
// is nil if it cannot be made.
func (ch change) apply(m peers.Members) (peers.Members, *pb.ConfChangeV2) {
	single := func(kind pb.ConfChangeType, i peers.ID) *pb.ConfChangeSingle {
		return &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(i))}
	}
	site, cc := ch.id.Site(), new(pb.ConfChangeV2)
	switch {
	case m.Joint() != (ch.step == endSwap):
		return m, nil
	case ch.step == endSwap:
		m.Outgoing = peers.Roster{}
	case ch.step == addLearner && m.Learners[site] == 0 && m.Voters[site] != ch.id:
		cc.Changes = append(cc.Changes, single(pb.ConfChangeAddLearnerNode, ch.id))
		m.Learners[site] = ch.id
	case ch.step == dropLearner && m.Learners[site] == ch.id:
		cc.Changes = append(cc.Changes, single(pb.ConfChangeRemoveNode, ch.id))
		m.Learners[site] = 0
	case ch.step == beginSwap && m.Learners[site] == ch.id:
		cc.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		cc.Changes = append(cc.Changes, single(pb.ConfChangeAddNode, ch.id), single(pb.ConfChangeRemoveNode, m.Voters[site]))
		m.Outgoing, m.MovedIn[site] = m.Voters, max(m.MovedIn[site], ch.mapVersion)
		m.Voters[site], m.Learners[site] = ch.id, 0
	default:
		return m, nil
	}
	return m, cc
}

// nextChange returns the step that brings the members closer to the identities
// that the leader hears from.
func (c *Config) nextChange(r *replication) (change, bool) {
	v := c.Table
	if v.Members.Joint() {
		return change{step: endSwap, id: v.Self}, true
	}
	answers := func(p *peers.Peer) bool { return v.Answers(p, c.Input.SlackOf(&p.Heartbeat)) }
	for p := range v.Others {
		// A replica's new host is made a voter only once the map says that its move cannot be called off.
		if other := v.OtherHost(p.Site); answers(other) && (other.Moving || v.Members.Voters.Has(other.ID)) {
			p = other
		} else if p = &v.Peers[p.Site]; p.Moving {
			continue
		}
		switch learner := v.Members.Learners[p.Site]; {
		case !answers(p) || p.MapVersion < v.Members.MovedIn[p.Site]:
		case learner != 0 && learner != p.ID:
			return change{step: dropLearner, id: learner}, true
		case learner == 0 && v.Members.Voters[p.Site] != p.ID:
			return change{step: addLearner, id: p.ID}, true
		case learner == p.ID && c.mayPromote(p, &r.followers[p.Host].lag):
			swap := change{step: beginSwap, id: learner}
			if p.Moving || v.Members.MovedIn[p.Site] != 0 { // or a move that was called off could be made again
				swap.mapVersion = p.MapVersion
			}
			return swap, true
		}
	}
	return change{}, false
}

// mayPromote reports whether a learner may become a voter. If it is filling, three voters
// must hold what it lacks. Otherwise an operator who wiped one site after another, each
// as soon as the last was voting again, could wipe the last copy of the archive.
func (c *Config) mayPromote(learner *peers.Peer, lag *lag) bool {
	v := c.Table
	holders := v.Count(func(p *peers.Peer) bool {
		return v.Members.Voters.Has(p.ID) && c.follows(p) && p.Whole && p.Fitness != peers.Unable
	})
	if c.Input.Whole() {
		holders++
	}
	return c.hasCaughtUp(learner, lag) && (!learner.Filling || holders >= protocol.Majority)
}

// hasCaughtUp judges a learner by its own round trips. If those outlast what the leader pushes, it may have to go on
// pulling for ever. It is then as near as it can get once it lags by two of them: one between its pulls, and one to tell us.
func (c *Config) hasCaughtUp(learner *peers.Peer, lag *lag) bool {
	v, slack := c.Table, c.Input.SlackOf(&learner.Heartbeat)
	running := learner.Term == c.published.Term && !learner.Recovering && !learner.Loading
	keepsPace := running && lag.covers(learner.Applied, v.Now-peers.TouchTimeout-2*slack)
	return v.Follows(learner, &c.published, slack) || slack > 0 && keepsPace
}

// UpdateMembers is for a leader that has applied an entry of its term. It proposes one
// change at a time.
func (n *Node) UpdateMembers() {
	if n.applier.reported < max(n.applier.applied.Index, n.term.replication.changeIndex) { // the library would refuse another
		return
	}
	ch, ok := n.nextChange(&n.term.replication)
	if !ok {
		return
	}
	_, cc := ch.apply(n.members.Members)
	cc.Context = wire.Marshal(nil, ch.code)
	_, data, err := pb.MarshalConfChange(cc)
	if err != nil {
		panic(err)
	}
	n.term.replication.changeIndex = n.Propose(pb.EntryConfChangeV2, data)
}

// applyChange reads only our own account of the change, and translates it again,
// because the library panics at a change that makes no sense.
func (n *Node) applyChange(data []byte) (known bool) {
	ch, known := parseChange(data)
	if !known {
		return false
	}
	if next, cc := ch.apply(n.members.Members); cc != nil {
		n.members.Members, n.writer.commitDue = next, n.applier.applied.Index
		n.raft.ApplyConfChange(cc)
		n.drain()
		n.Logger.Info("members changed", "voters", next.Voters.IDs(), "learners", next.Learners.IDs(), "swapping", next.Joint())
	}
	return true
}

// Settled reports whether this identity is a voter, the one that it replaced is gone,
// and our disk says so.
func (n *Node) Settled() bool {
	m, replaced := &n.members, n.members.Outgoing[n.id.Site()]
	saved := n.writer.durable.Commit >= n.writer.commitDue
	m.settled = m.Voters.Has(n.id) && (replaced == 0 || replaced == n.id) && (m.settled || saved)
	return m.settled
}
