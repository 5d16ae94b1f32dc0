//go:build long || tooling

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// One faulty site sends the large payments, and the other is a follower that gets its trials and cannot pass them on.
func TestTwoSitesThatLoseLargeRequestsMoveNoSoundLeader(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		faulty := func(n protocol.Node) bool { return n.Site <= successorSite }
		return !faulty(from) || faulty(to) || len(frame) <= 1801
	}
	r.keepAsking()
	leader := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(new(r.swap(r.coins[1:2], nil).Tag)), Site: leadingSite}
	term := r.member(leader).ReplicaReport().Term
	var made coins
	for range 100 {
		made = append(made, r.coin(1))
	}
	if r.insist(r.coins[1:2], made, 2*timing.Recover); r.member(leader).ReplicaReport().Term != term {
		t.Error("the leader made way")
	}
}
