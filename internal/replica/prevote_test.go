package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/consensus"
)

// Bug 680. Three replicas, the candidate among them, would vote for it, but they are no quorum: it is unproven itself, or all five are needed.
// Those with newer logs refuse it. It used to begin round after round, and nobody else's turn ever came.
func TestACandidateThatCannotWinBeginsNoRound(t *testing.T) {
	for name, rebooted := range map[string]int{"it is unproven": 1, "all five are needed": 3} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			carriesLog := func(m message) bool { return is[*consensus.Entries](m) || is[*consensus.LogOffer](m) }
			g.drop(func(from, to *node, m message) bool {
				s, _ := m.(*consensus.Signal)
				return to != g.b && carriesLog(m) || s != nil && s.Type == pb.MsgPreVote && from != g.e
			})
			g.Run(200 * time.Millisecond)
			g.restart(g.nodes[len(g.nodes)-rebooted:]...)
			g.Run(10 * time.Second)
			g.require(!g.a.leads() && g.e.own().Last.Before(g.b.own().Last), "there should be no leader, and e should be behind b")
			term := g.e.own().Term
			for range 5 {
				g.e.host.Do(g.e.raft.Stand)
				g.Run(time.Second)
			}
			g.require(g.e.own().Term == term, "e began a round that it could not win")
			g.Filter = nil
			g.awaitProgress(3 * time.Second)
		})
	}
}

func TestVotesAreAskedForAsSoonAsTheSilenceIsComplete(t *testing.T) {
	g := newGroup(t)
	g.Run(time.Second)
	g.crash(g.a)
	g.await(time.Second, "b to stand", func() bool { return g.b.own().Stands })
	silence := g.b.table.Now - g.b.table.Peers[0].HeardAt
	g.require(silence >= 360*time.Millisecond && silence < 370*time.Millisecond, "it stood %v after the leader's last heartbeat", silence)
}
