package coordinator

import (
	"log/slog"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A shard never takes back a horizon, and cannot tell who forged one. So the group
// has to get past it; see [protocol.MaxStep].
//
// A leader has two signs of a horizon that is not its own: the shard knows of a
// later batch than the leader has started, or refuses one that is undecided. Almost
// always a successor sent it, and the leader must then do nothing (trap 5). The log
// tells the two cases apart. The leader proposes to name its batches after a later
// term, and if that entry commits, there was no successor when the sign came.

// skipPast proposes to name batches after a later term than that of id.
func (l *leader) skipPast(id protocol.BatchID) {
	term := max(l.last.Term, protocol.Towards(l.last.Term, id.Term)) + 1
	l.next.termsSkipped = max(l.next.termsSkipped, term-l.term)
}

// dispute notes that a shard will never vote on its Prepare.
func (l *leader) dispute(p *participant) {
	if !p.voted && p.forgedAfter == 0 {
		p.forgedAfter = l.proposed + 1
		l.skipPast(l.last)
	}
}

// skipLogged goes on under the new term, whose first horizon closes whatever was
// forged. Each attempt on which a shard will never vote fails, and is tried again.
func (l *leader) skipLogged() {
	if term := l.term + l.termsSkipped; term > l.last.Term {
		l.Log.Error("a shard has had orders that no leader of this group sent: a node's credential may be stolen", slog.Uint64("term", term))
		l.last = protocol.BatchID{Term: term}
		l.serial++
	}
	for _, r := range l.runs {
		for _, p := range r.participants {
			if !p.voted && p.forgedAfter != 0 && p.forgedAfter <= l.committed {
				l.takeReceipt(r, p, &protocol.Receipt{Votes: slices.Repeat([]protocol.Vote{protocol.Busy}, len(p.Shares))})
			}
		}
	}
}
