package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// An id is a replica's identity in Raft. It lasts as long as its disk does. The low
// bits are its site, and the rest is never zero.
type id uint64

const siteBits = 3

func newID(random uint64, site protocol.Site) id { return id((random|1)<<siteBits) | id(site) }

func foundingID(site protocol.Site) id { return newID(0, site) }

func (i id) site() protocol.Site { return protocol.Site(i & (1<<siteBits - 1)) }

func (i id) belongsAt(site protocol.Site) bool {
	return i>>siteBits != 0 && i.site() == site && site < protocol.Sites
}

// A roster has an identity, or 0, for each site.
type roster [protocol.Sites]id

func (r roster) has(i id) bool { return i != 0 && slices.Contains(r[:], i) }

// replaces reports whether the roster has another identity at the site of i.
func (r roster) replaces(i id) bool { return r[i.site()] != 0 && r[i.site()] != i }

func (r roster) ids() (ids []uint64) {
	for _, i := range r {
		if i != 0 {
			ids = append(ids, uint64(i))
		}
	}
	return ids
}

func (r roster) hasMajority(counts func(id) bool) bool {
	n := 0
	for _, i := range r {
		if i != 0 && counts(i) {
			n++
		}
	}
	return n >= protocol.Majority
}

// members is a group's configuration. There are always five voters, one a site: a
// new identity becomes a learner, and then takes the old one's seat in a joint
// configuration, so that a majority is never fewer than three sites.
type members struct {
	voters   roster
	learners roster
	outgoing roster // the voters before a swap, until it is complete
}

func foundingMembers() (m members) {
	for site := range protocol.Site(protocol.Sites) {
		m.voters[site] = foundingID(site)
	}
	return m
}

func (m members) joint() bool { return m.outgoing != roster{} }

func (m members) hasQuorum(counts func(id) bool) bool {
	return m.voters.hasMajority(counts) && (!m.joint() || m.outgoing.hasMajority(counts))
}

func (m members) confState() *pb.ConfState {
	return &pb.ConfState{Voters: m.voters.ids(), Learners: m.learners.ids(), VotersOutgoing: m.outgoing.ids(), AutoLeave: new(false)}
}

func (m *members) code(c *wire.Codec) {
	for site := range protocol.Site(protocol.Sites) {
		voter, learner, outgoing := &m.voters[site], &m.learners[site], &m.outgoing[site]
		for _, i := range []*id{voter, learner, outgoing} {
			wire.Number(c, i)
			c.Require(*i == 0 || i.belongsAt(site))
		}
		c.Require(*learner == 0 || *learner != *voter && *learner != *outgoing)
	}
	c.Require(*m == members{} || !slices.Contains(m.voters[:], 0))
	c.Require(!m.joint() || !slices.Contains(m.outgoing[:], 0))
}

// A change is one step from a site's old identity to its new one.
type change struct {
	step changeStep
	id   id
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
	c.Require(ch.id.belongsAt(ch.id.site()))
}

// after returns the members after a change, and the change in Raft's terms, which
// is nil if it cannot be made.
func (m members) after(ch change) (members, *pb.ConfChangeV2) {
	single := func(kind pb.ConfChangeType, i id) *pb.ConfChangeSingle {
		return &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(i))}
	}
	site, cc := ch.id.site(), new(pb.ConfChangeV2)
	switch {
	case m.joint() != (ch.step == endSwap):
		return m, nil
	case ch.step == endSwap:
		m.outgoing = roster{}
	case ch.step == addLearner && m.learners[site] == 0 && m.voters[site] != ch.id:
		cc.Changes = append(cc.Changes, single(pb.ConfChangeAddLearnerNode, ch.id))
		m.learners[site] = ch.id
	case ch.step == dropLearner && m.learners[site] == ch.id:
		cc.Changes = append(cc.Changes, single(pb.ConfChangeRemoveNode, ch.id))
		m.learners[site] = 0
	case ch.step == beginSwap && m.learners[site] == ch.id:
		cc.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		cc.Changes = append(cc.Changes, single(pb.ConfChangeAddNode, ch.id), single(pb.ConfChangeRemoveNode, m.voters[site]))
		m.outgoing = m.voters
		m.voters[site], m.learners[site] = ch.id, 0
	default:
		return m, nil
	}
	return m, cc
}

// nextChange returns the step that brings the members closer to the identities
// that the leader hears from.
func (r *Replica) nextChange() (change, bool) {
	if r.members.joint() {
		return change{endSwap, r.id}, true
	}
	now := r.env.Now()
	for p := range r.others {
		switch learner := r.members.learners[p.site]; {
		case !p.inTouch(now):
		case learner != 0 && learner != p.id:
			return change{dropLearner, learner}, true
		case learner == 0 && r.members.voters[p.site] != p.id:
			return change{addLearner, p.id}, true
		case learner == p.id && r.maySeat(p, now):
			return change{beginSwap, learner}, true
		}
	}
	return change{}, false
}

// tendMembers proposes one change at a time.
func (r *Replica) tendMembers(o *office) {
	if r.applied.Index < o.changeIndex {
		return
	}
	ch, ok := r.nextChange()
	if !ok {
		return
	}
	_, cc := r.members.after(ch)
	cc.Context = wire.Marshal(nil, ch.code)
	_, data, err := pb.MarshalConfChange(cc)
	if err != nil {
		panic(err)
	}
	o.changeIndex = r.propose(pb.EntryConfChangeV2, data)
}

// applyChange reads only our own account of the change, and translates it again,
// because the library panics at a change that makes no sense.
func (r *Replica) applyChange(data []byte) {
	var proposed pb.ConfChangeV2
	var ch change
	if proto.Unmarshal(data, &proposed) != nil || wire.Unmarshal(proposed.Context, ch.code) != nil {
		return
	}
	if next, cc := r.members.after(ch); cc != nil {
		r.members, r.news, r.writer.commitDue = next, true, r.applied.Index
		r.raft.ApplyConfChange(cc)
		r.drain()
		r.cfg.Log.Info("members changed", "voters", next.voters.ids(), "learners", next.learners.ids(), "swapping", next.joint())
	}
}

// tendSeat notes when this identity has taken its seat for good; see [opened.seated].
func (r *Replica) tendSeat() {
	saved := r.writer.durable.Commit >= r.writer.commitDue
	r.seated = r.isVoter() && !r.members.outgoing.replaces(r.id) && (r.seated || saved)
}

func (r *Replica) isVoter() bool { return r.members.voters.has(r.id) }
