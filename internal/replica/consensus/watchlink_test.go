package consensus

import (
	"testing"

	"kestrel.example/kestrel/internal/replica/peers"
)

// Bug 93. Passing entries on makes busy processors busier.
func TestOnlyAFullLinkAfterALateLeaderHasEntriesPassedOnAgain(t *testing.T) {
	for name, change := range map[string]func(*peers.Table){
		"the link is full":          func(*peers.Table) {},
		"a follower is busy":        func(v *peers.Table) { v.Peers[2].Stall = fullLink },
		"the last leader was sound": func(v *peers.Table) { v.Peers[0].Fitness = peers.Willing },
		"the last leader is gone":   func(v *peers.Table) { v.Peers[0].AnsweredAt = peers.LongAgo },
	} {
		v := peers.NewTable(peers.FoundingID(1), 1)
		v.Now, v.Members = 2*leastPassing, peers.FoundingMembers()
		for q := range v.Others {
			q.ID, q.Voter, q.HeardAt, q.AnsweredAt, q.RoundTrip = peers.FoundingID(q.Site), true, v.Now, v.Now, 3*fullLink
		}
		v.Peers[0].Fitness = peers.Demoted
		change(&v)
		p := passing{idleTrip: fullLink, until: leastPassing}
		if p.watchLink(&v, peers.FoundingID(0), v.Now); (p.until > v.Now) != (name == "the link is full") {
			t.Errorf("%s, and at %v entries are passed on until %v", name, v.Now, p.until)
		}
	}
}
