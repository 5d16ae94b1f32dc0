package replica

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/storage"
)

// Kinds of entry beside Raft's own. The library carries them as it does any other.
const (
	entryNonce = pb.EntryConfChangeV2 + 1 + iota // a recovering replica's life
	entryCheck                                   // every replica takes its digest here
)

const (
	// applyBytes bounds what one Step applies, so that a backlog starves nothing.
	applyBytes = 512 << 10
	// These bound what is on its way to one follower and not yet acknowledged.
	inFlightFrames = 1024
	inFlightBytes  = 16 << 20
	// backlogChunks bounds the committed entries that wait in a follower's memory for
	// its disk or its machine, in units of [Limits.ChunkBytes].
	backlogChunks = 8 * pullChunks
)

// quietLogger drops the library's account of ordinary events.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

func newRaft(self id, t *tail, cfg Config) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(self),
		Storage:                   t,
		ElectionTick:              math.MaxInt32, // it is never ticked
		HeartbeatTick:             1,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             uint64(cfg.Limits.ChunkBytes),
		MaxCommittedSizePerReady:  applyBytes,
		MaxInflightMsgs:           inFlightFrames,
		MaxInflightBytes:          inFlightBytes,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug)}},
	})
	if err != nil {
		panic(err)
	}
	return node
}

// step gives the library a message. The only one that it refuses is an answer from
// an identity that is no longer a member.
func (r *Replica) step(m *pb.Message) {
	if r.raft.Step(m) == nil {
		r.drain()
	}
}

// propose appends an entry to the leader's log and returns its index.
func (r *Replica) propose(kind pb.EntryType, data []byte) uint64 {
	if err := r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), Entries: []*pb.Entry{{Type: &kind, Data: data}}}); err != nil {
		panic(fmt.Sprintf("replica: the leader dropped a proposal: %v", err))
	}
	r.drain()
	return r.tail.lastIndex()
}

// raiseTerm moves on to a term that a peer has reached.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.hard.Term {
		r.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// commitTo tells the library that its log is committed up to an index. It takes
// that only from a leader, and follows the sender.
func (r *Replica) commitTo(index uint64, sender id) {
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(sender)), Term: new(r.hard.Term), Commit: &index})
}

// drain carries out what the library wants. It follows every call into the library,
// so that our copies of its term, role and log are never behind.
func (r *Replica) drain() {
	ready := r.raft.Ready()
	was, role := r.hard.Term, r.role
	if hs := ready.HardState; hs != nil {
		r.hard = storage.HardState{Term: hs.GetTerm(), Vote: hs.GetVote(), Commit: hs.GetCommit()}
	}
	if ready.SoftState != nil {
		r.role = ready.RaftState
	}
	if r.hard.Term != was || r.role != role {
		r.changedStanding(r.hard.Term != was)
	}
	var shared sharedFrame
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.queueWrite(m)
		case pb.MsgStorageApply:
			r.committed = append(r.committed, m)
		case pb.MsgApp:
			r.push(m, &shared)
		default:
			r.sendSignal(m)
		}
	}
}

// changedStanding follows a change of term or role.
func (r *Replica) changedStanding(newTerm bool) {
	now := r.env.Now()
	if r.term.office != nil {
		r.leaveOffice(now)
	}
	if newTerm {
		r.term, r.news = term{}, true
	}
	switch r.role {
	case raft.StateCandidate:
		r.election.beginRound(now, r.slack, r.hard.Term)
	case raft.StateLeader:
		r.takeOffice(now)
	}
}

// sendSignal drops the library's heartbeats and their answers, which pulses replace.
func (r *Replica) sendSignal(m *pb.Message) {
	to := id(m.GetTo())
	if isSignal(m.GetType()) && to.site() != r.cfg.Self.Site {
		r.send(to.site(), signalOf(m))
	}
}

// A sharedFrame saves encoding the same entries for each follower.
type sharedFrame struct {
	after uint64
	count int
	frame []byte
}

// push sends a follower entries. An append without entries goes only to a follower
// that has stalled, to find out whether some were lost. The library also makes one
// for each commit, which the next entries or pulse carry just as well.
func (r *Replica) push(m *pb.Message, shared *sharedFrame) {
	to, o := id(m.GetTo()), r.term.office
	p := &r.peers[to.site()]
	if o == nil || p.id != to || p.recovering || len(m.Entries) == 0 && o.probing != to {
		return
	}
	if shared.frame == nil || shared.after != m.GetIndex() || shared.count != len(m.Entries) {
		run := runOf(storage.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}, m.Entries)
		frame := encode(&entries{leader: r.id, term: m.GetTerm(), commit: m.GetCommit(), run: run})
		*shared = sharedFrame{m.GetIndex(), len(m.Entries), frame}
	}
	r.env.Send(r.cfg.Self.At(p.site), shared.frame)
}

// acknowledged takes a follower's answer to entries.
func (r *Replica) acknowledged(s *signal) {
	if s.term > r.hard.Term || s.at.Index <= r.tail.lastIndex() {
		r.step(s.raftMessage())
	}
}

// takesEntries reports whether a follower has a use for entries, and no more than
// so many chunks of them waiting.
func (r *Replica) takesEntries(maxChunks int) bool {
	return r.machine != nil && !r.writer.swamped() &&
		r.tail.bytes(r.applied.Index, r.hard.Commit) <= maxChunks*r.cfg.Limits.ChunkBytes
}

// apply applies the committed entries that the library has handed over so far.
func (r *Replica) apply() {
	if r.machine == nil || len(r.committed) == 0 {
		return
	}
	batches, began := r.committed, r.env.Now()
	r.committed = nil
	for _, batch := range batches {
		for _, entry := range batch.Entries {
			r.applyEntry(entry)
		}
		for _, done := range batch.Responses {
			r.step(done)
		}
	}
	r.gait.busy += r.env.Now() - began
	r.tail.trim(r.applied.Index, r.cfg.Limits.TailBytes)
}

func (r *Replica) applyEntry(entry *pb.Entry) {
	r.applied = storage.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
	size := entryOverheadBytes + len(entry.Data)
	r.files.Applied(size)
	r.gait.bytes += size
	o := r.term.office
	if o != nil && r.applied.Term != r.hard.Term {
		o = nil
	}
	switch entry.GetType() {
	case pb.EntryNormal:
		if len(entry.Data) > 0 {
			r.checkDue = true
			r.machine.Apply(entry.Data)
		} else if o != nil {
			r.announceOffice(o) // the library begins each term with an empty entry
		}
	case pb.EntryConfChangeV2:
		r.applyChange(entry.Data)
	case entryNonce:
		r.applyNonce(entry.Data)
	case entryCheck:
		r.checkDue = false
		r.files.Check(r.applied.Index)
	default: // skipping it would leave this replica different from those that know it
		panic(fmt.Sprintf("log entry %d is of unknown kind %d: run the release that wrote it", entry.GetIndex(), entry.GetType()))
	}
}
