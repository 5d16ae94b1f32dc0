package replica

import (
	"time"

	"kestrel.example/kestrel/internal/replica/leadership"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/rejoin"
)

// This file lists all that consensus, leadership and rejoin learn of one another. The directory's input is in files.go.

func (r *Replica) leadershipInput() leadership.Input {
	return leadership.Input{
		Table: &r.table, Own: &r.self, OutOfTurn: r.outOfTurn, Stopping: r.leaving, Wall: r.wall, Load: r.load,
		Leader: r.status.Leader, LeaderHeardAt: r.status.LeaderHeardAt, Full: r.status.Full,
	}
}

func (r *Replica) rejoinInput() rejoin.Input {
	in := rejoin.Input{Table: &r.table, Own: r.self.Log, Nonces: r.status.Nonces, Slack: r.slack()}
	if r.self.HasLeader {
		in.Leader = r.status.Leader
	}
	return in
}

// raftInput is the replica as a [consensus.Input].
type raftInput struct{ r *Replica }

func (in raftInput) Proof() peers.Rejoin  { return in.r.self.Rejoin }
func (in raftInput) HasLeader() bool      { return in.r.self.HasLeader }
func (in raftInput) Doubts() bool         { return in.r.leadership.Doubts() }
func (in raftInput) HoldsBack() bool      { return in.r.leadership.HoldsBack() }
func (in raftInput) Whole() bool          { return in.r.self.Whole }
func (in raftInput) Slack() time.Duration { return in.r.slack() }

func (in raftInput) SlackOf(h *peers.Heartbeat) time.Duration { return in.r.slackOf(h) }
func (in raftInput) OwnSlack() time.Duration                  { return in.r.ownSlack() }

// ownSlack is for our own fetching.
func (r *Replica) ownSlack() time.Duration { return r.slackOf(&r.self) }

// slackOf is [leadership.State.SlackOf], or zero until the log has first been opened.
func (r *Replica) slackOf(h *peers.Heartbeat) time.Duration {
	if r.leadership == nil {
		return 0
	}
	return r.leadership.SlackOf(h)
}

// slack is [leadership.State.Slack], or zero until the log has first been opened.
func (r *Replica) slack() time.Duration {
	if r.leadership == nil {
		return 0
	}
	return r.leadership.Slack()
}
