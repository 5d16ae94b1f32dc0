package coordinator

import (
	"log/slog"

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
func (rn *runner) skipPast(id protocol.BatchID) {
	term := max(rn.last.Term, protocol.Towards(rn.last.Term, id.Term)) + 1
	rn.proposer.next.termsSkipped = max(rn.proposer.next.termsSkipped, term-rn.term)
}

// dispute notes that a shard will never vote on its Prepare.
func (rn *runner) dispute(p *participant) {
	if !p.voted && p.forgedAfter == 0 {
		p.forgedAfter = rn.proposer.proposed + 1
		p.seal()
		rn.skipPast(rn.last)
	}
}

// skipLogged goes on under the new term, whose first horizon closes whatever was
// forged. Each attempt on which a shard will never vote fails, and is tried again.
func (rn *runner) skipLogged() {
	if term := rn.term + rn.ledger.termsSkipped; term > rn.last.Term {
		rn.Log.Error("a shard has had orders that no leader of this group sent: a node's credential may be stolen", slog.Uint64("term", term))
		rn.setLast(protocol.BatchID{Term: term})
		rn.links.serial++
	}
	for _, r := range rn.runs {
		for _, p := range r.participants {
			if !p.voted && p.forgedAfter != 0 && p.forgedAfter <= rn.proposer.committed {
				p.check()
				rn.takeReceipt(r, p, &protocol.Receipt{Votes: p.allBusy()})
			}
		}
	}
}
