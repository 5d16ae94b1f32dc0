package consensus

import (
	"encoding/binary"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

var others = []protocol.Site{0, 2, 3, 4}

// hearUnproven takes the heartbeat of an unproven peer, whose life and incarnation have one name.
func (n *loneNode) hearUnproven(site protocol.Site, name, acked uint64) {
	h := &peers.Heartbeat{ID: peers.FoundingID(site), Stamp: peers.Stamp{Life: name}, Echo: peers.Stamp{Life: n.view.Life}}
	h.Term, h.Acked, h.Recovering, h.Incarnation = n.hard.Term, acked, true, name
	n.Hear(n.view.Hear(h, 0))
	n.Step(true)
	n.sync()
}

// stand makes the node a candidate, beside four unproven peers that are all named 1.
func (n *loneNode) stand() {
	n.Publish()
	for _, site := range others {
		n.hearUnproven(site, 1, 0)
	}
	n.StandAtOnce()
	n.Step(true)
	n.sync()
}

func (n *loneNode) takeVote(site protocol.Site, life uint64, since storage.Position) {
	n.take(site, &Signal{Type: pb.MsgVoteResp, From: peers.FoundingID(site), To: n.id, Term: n.hard.Term, At: since, Life: n.view.Life, VoterLife: life})
}

// takeNonce gives the node a log whose only entry, of term 2, is a nonce with these fields.
func (n *loneNode) takeNonce(fields ...uint64) storage.Position {
	e := entriesAfter(origin, 2, 1)
	data, _ := binary.Append(nil, binary.BigEndian, fields)
	e.Run.Entries[0] = storage.Entry{Term: 2, Kind: uint8(Nonce), Data: data}
	n.take(0, e)
	n.sync()
	return e.Run.Last()
}

func TestFiveVotesElectOnlyIfTheirLivesWereHeardBeforeTheCandidacy(t *testing.T) {
	for _, life := range []uint64{1, 3} {
		n := newLoneNode(t)
		n.stand()
		for _, site := range others[:3] {
			n.takeVote(site, 1, storage.Position{})
		}
		if n.leads() {
			t.Fatal("four sites have elected")
		}
		n.hearUnproven(4, life, 0)
		if n.takeVote(4, life, storage.Position{}); n.leads() != (life == 1) {
			t.Errorf("with the fifth vote from life %d, it leads: %t", life, n.leads())
		}
	}
}

func TestFiveAcknowledgementsCommitOnlyIfTheLogNamesTheirIncarnations(t *testing.T) {
	for _, incarnation := range []uint64{1, 3} {
		n := newLoneNode(t)
		n.stand()
		for _, site := range others {
			n.takeVote(site, 1, storage.Position{})
		}
		for _, site := range others {
			n.Quorum.ProposeNonce(peers.FoundingID(site), 1, origin)
		}
		last := n.tail.lastIndex()
		for _, site := range others[:3] {
			n.hearUnproven(site, 1, last)
		}
		if n.hard.Commit == last {
			t.Fatal("four sites have committed")
		}
		if n.hearUnproven(4, incarnation, last); (n.hard.Commit == last) != (incarnation == 1) {
			t.Errorf("with the fifth acknowledgement from incarnation %d, %d of %d entries are committed", incarnation, n.hard.Commit, last)
		}
	}
}

// The last of these positions is on a branch that never committed.
func TestAVoteCountsOnlyIfItIsProvenByTheCandidatesLastNonce(t *testing.T) {
	for _, since := range []storage.Position{{}, origin, {Index: 2, Term: 2}, {Index: 2, Term: 3}} {
		n := newLoneNode(t)
		nonce := n.takeNonce(uint64(peers.FoundingID(2)), 7)
		n.RaiseTerm(3)
		n.stand()
		n.takeVote(3, 1, origin)
		if n.takeVote(2, 1, since); n.leads() != (since == nonce) {
			t.Errorf("with a vote that is proven since %v, and a nonce at %v, it leads: %t", since, nonce, n.leads())
		}
	}
}

func TestAFollowerDoesNotAcknowledgeTheNonceThatFencesIt(t *testing.T) {
	n := newLoneNode(t)
	if n.takeNonce(uint64(n.id), 7); n.hasAcknowledged() {
		t.Error("it has acknowledged another incarnation's nonce")
	}
}

func TestTheShortNonceOfAnEarlierReleaseNamesNobody(t *testing.T) {
	n := newLoneNode(t)
	if n.takeNonce(uint64(n.id)); n.Quorum.LastNonce(n.id).At != origin || !n.hasAcknowledged() {
		t.Errorf("the last nonce is %+v", n.Quorum.LastNonce(n.id))
	}
}

// Bug 225. A replica builds its node afresh when it has fetched a checkpoint.
func TestAVoteIsRepeatedAfterTheDirectoryIsOpenedAgain(t *testing.T) {
	n := newLoneNode(t)
	request := &Signal{Type: pb.MsgVote, From: leader, To: n.id, Term: 2, At: origin, Life: 5}
	n.take(0, request)
	n.sync()
	status, _ := n.Publish()
	n.Node = New(n.Config, Start{Log: n.Log(), State: n.hard, Tail: storage.Run{After: origin}, Members: peers.FoundingMembers(), VotedLife: status.VotedLife})
	n.sent[0] = nil
	n.take(0, request)
	if !slices.ContainsFunc(n.sent[0], func(m Message) bool { s, ok := m.(*Signal); return ok && !s.Reject && s.Life == request.Life }) {
		t.Errorf("it has sent %v", n.sent[0])
	}
}
