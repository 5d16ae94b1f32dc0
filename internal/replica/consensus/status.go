package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"kestrel.example/kestrel/internal/replica/peers"
)

// An Input is all that a [Node] is told by the other parts of its replica.
type Input interface {
	// Proof says whether our vote and our acknowledgements count as one of three.
	Proof() peers.Rejoin
	// HasLeader reports whether our heartbeats say that we have lately heard a leader.
	HasLeader() bool
	// Doubts reports whether we have no leader, or it has fallen silent, or we complain of it.
	Doubts() bool
	// HoldsBack reports whether pre-votes are not yet to begin a round of voting.
	HoldsBack() bool
	// Whole reports whether we have all of a checkpoint.
	Whole() bool
	// Slack is what timeouts are lengthened by, while the round trips of every majority are long.
	Slack() time.Duration
	// SlackOf is the slack for one replica's return, which is more if that replica alone is far away. OwnSlack is ours.
	SlackOf(*peers.Heartbeat) time.Duration
	OwnSlack() time.Duration
}

// A Status is what a [Node] tells the other parts of its replica, beyond its section of the heartbeat.
type Status struct {
	CommitTime time.Duration // how long the latest entry of this term took until it was applied
	Members    peers.Members
	Nonces     peers.Nonces // of our log, committed or not

	Vote          peers.ID      // whom we voted for in our term, or 0
	VotedLife     uint64        // that candidate's life, or 0 if an earlier life of ours voted
	Leader        peers.ID      // of our term, or 0 if none is known
	LeaderHeardAt time.Duration // when its last heartbeat or entry arrived

	// Full says that as many entries wait to be applied as may, so that we ask for no more.
	Full bool
}

// Publish returns the node's status, and its section of the next heartbeat.
func (n *Node) Publish() (Status, peers.Log) {
	now, t, base := n.Table.Now, &n.term, n.tail.base
	if onDisk := n.LogBase(); onDisk.Index < base.Index {
		base = onDisk
	}
	n.published = peers.Log{
		Term:        n.hard.Term,
		DurableTerm: n.writer.durable.Term,
		Last:        n.tail.last(),
		Commit:      n.tail.at(n.hard.Commit),
		Applied:     n.applier.applied.Index,
		Acked:       max(t.acked, n.applier.applied.Index),
		Base:        base,
		PushBase:    n.tail.at(n.term.replication.pushBase(n)),
		Leads:       n.leads(),
		Stands:      n.role == raft.StateCandidate,
		Voter:       n.members.Votes(n.id),
		CatchingUp:  n.puller.goal == leadersLog,
		WriteTime:   n.writer.times.usual,
		Throughput:  n.applier.throughput.bytesPerSecond(),
		WantsAcks:   n.earlyCommit.wanted(n.logState()),
		LeaderTrip:  n.earlyCommit.trips[t.leader.Site()],
	}
	n.published.Delay = n.delays.measure(now, n.applier.applied.Index, n.leads(), n.writer.delay())
	return Status{
		Members: n.members.Members, Nonces: n.tail.nonces,
		Vote: peers.ID(n.hard.Vote), VotedLife: t.votedLife,
		Leader: t.leader, LeaderHeardAt: t.heardAt, CommitTime: n.delays.commitTime,
		Full: n.tail.bytes(n.applier.applied.Index, n.hard.Commit) > n.puller.neededRoomBytes(),
	}, n.published
}

// answers is for our own catching up.
func (c *Config) answers(p *peers.Peer) bool {
	return c.Table.Answers(p, c.Input.OwnSlack())
}

func (c *Config) follows(p *peers.Peer) bool {
	return c.Table.Follows(p, &c.published, c.Input.Slack())
}
