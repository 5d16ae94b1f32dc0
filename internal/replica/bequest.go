package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A bequest is the end of a log, from a replica that cannot stand to one that polls.
// A poll backs no log older than any in it, so a replica that has the newest log and
// keeps restarting would otherwise hold up every election without winning any.
//
// It is safe because it only extends the recipient's log, from a position that both
// share, to a prefix of some leader's. Nothing is replaced, acknowledged or committed.
type bequest struct{ run storage.Run }

func (*bequest) tag() tag { return tagBequest }

func (b *bequest) code(c *wire.Codec, _ protocol.Site) { b.run.Code(c) }

// bequeath answers the pulse of a peer that would vote, were it not for our log.
func (r *Replica) bequeath(p *peer, now time.Duration) {
	polls := p.recovering && p.votes && !p.hasLeader
	lacks := p.last.Index < r.tail.lastIndex() && r.tail.has(p.last)
	if polls && lacks && !r.recovery.barred && !r.hasLeader(now, electionTimeout) && !r.couldWin(now) {
		r.send(p.site, &bequest{r.tail.run(p.last.Index, uint64(r.cfg.Limits.ChunkBytes))})
	}
}

// deliver appends in our own name, so that the library's acknowledgement goes to
// nobody. A candidate declines, since the library would make it a follower.
func (b *bequest) deliver(r *Replica, _ *peer) {
	polls := r.recovery.pending && r.recovery.fence != 0 && r.term.leader == 0 && r.role != raft.StateCandidate
	extends := b.run.After == r.tail.last() && b.run.Last().Term <= r.hard.Term
	if !polls || !extends || !r.takesEntries(backlogChunks) {
		return
	}
	r.cfg.Log.Info("taking entries from a peer that cannot stand", "after", b.run.After.Index, "entries", len(b.run.Entries))
	own := entries{leader: r.id, term: r.hard.Term, run: b.run}
	r.step(own.raftMessage())
	r.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	r.news = true
}
