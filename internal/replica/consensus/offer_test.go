package consensus

import (
	"testing"

	"kestrel.example/kestrel/internal/replica/peers"
)

// Bug 610. A nonce proves a replica only with the term in which it committed, and the entries' own term may be older.
func TestAnOfferTellsOfNoCommitWithoutItsTerm(t *testing.T) {
	holder, stale := newLoneNode(t), newLoneNode(t)
	inherited := entriesAfter(origin, 2, 2)
	inherited.Term, inherited.Commit = 5, inherited.Run.Last().Index
	holder.take(0, inherited)
	stale.take(0, entriesAfter(origin, 2, 1))
	holder.Hear(holder.view.Hear(&peers.Heartbeat{ID: peers.FoundingID(2), Log: stale.published, Leadership: peers.Leadership{WantsLog: true}}, 0))
	stale.take(2, holder.sent[2][0])
	if stale.sync(); stale.published.Commit != inherited.Run.Last() || stale.published.DurableTerm != inherited.Term {
		t.Errorf("it has committed %v, and has saved term %d", stale.published.Commit, stale.published.DurableTerm)
	}
}

// Bug 1348.
func TestACandidateIsOfferedNoEntries(t *testing.T) {
	holder, candidate := newLoneNode(t), newLoneNode(t)
	holder.take(0, entriesAfter(origin, 2, 2))
	candidate.take(0, entriesAfter(origin, 2, 1))
	candidate.published.Stands = true
	holder.Hear(holder.view.Hear(&peers.Heartbeat{ID: peers.FoundingID(2), Log: candidate.published, Leadership: peers.Leadership{WantsLog: true}}, 0))
	if len(holder.sent[2]) > 0 {
		t.Errorf("it was sent a %T", holder.sent[2][0])
	}
}
