package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// A fork is a shard's leader and one follower, cut off from the other three while the follower testifies on a payment that only those two have.
type fork struct {
	*cluster
	leader, follower protocol.Node
	testimony        *protocol.Testimony
	answer           protocol.Answer
	heal             func()
}

func newFork(t *testing.T) *fork {
	r := newCluster(t)
	r.showLevel(release.Newest, everyNode...)
	r.World.Run(6 * time.Second)
	r.payRound()
	r.World.Run(3 * time.Second)
	leader := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&r.coins[1]), Site: 4}
	f := &fork{cluster: r, leader: leader, follower: leader.At(3)}
	f.heal = r.Cut(func(from, to protocol.Node) bool {
		return from.At(4) == leader && to.At(4) == leader && (from.Site >= 3) != (to.Site >= 3)
	})
	r.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if from == f.follower && protocol.KindOf(frame) == protocol.KindTestimony {
			m, _ := protocol.Decode(frame)
			f.testimony = m.(*protocol.Testimony)
		}
		return true
	}
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Submit([]protocol.Swap{r.swap(r.coins[1:2], coins{r.coin(100)})}, func(_ int, a protocol.Answer) { f.answer = a }, nil)
		done()
	})
	if !r.RunUntil(200*time.Millisecond, func() bool { return f.testimony != nil }) {
		t.Fatal("the follower did not testify before the commit")
	}
	return f
}

// mend lets the other three settle the payment, and then has the follower catch up.
func (f *fork) mend() {
	if !f.RunUntil(10*time.Second, func() bool { return f.answer == protocol.Confirmed }) {
		f.Fatal("the payment was not confirmed")
	}
	f.heal()
	f.World.Run(10 * time.Second)
	f.coins = append(f.coins[:1], f.coins[2:]...)
	f.payRound()
	f.wantGroupsAt(release.Newest)
}

func TestATestimonyBeforeTheCommitNamesItsTermAndDecidesNothing(t *testing.T) {
	f := newFork(t)
	if term := f.member(f.leader).Report().Replica.Term; f.testimony.Term != term {
		t.Errorf("it names term %d, and not %d", f.testimony.Term, term)
	}
	if f.World.Run(200 * time.Millisecond); f.answer == protocol.Confirmed { // the others have yet to notice the silence
		t.Error("the payment was confirmed on two disks")
	}
}

func TestAFollowerUndoesAnEntryThatIsReplaced(t *testing.T) { newFork(t).mend() }

func TestNoCheckpointHoldsAnEntryThatIsAhead(t *testing.T) {
	f := newFork(t)
	host := f.Host(f.follower)
	host.Do(f.member(f.follower).Replica().SaveSoon)
	f.mend()
	host.Crash()
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	f.World.Run(5 * time.Second)
	f.payRound()
	f.wantGroupsAt(release.Newest)
}

func TestALeaderTakesNoTestimonyOfAnotherTerm(t *testing.T) {
	w, watchers := startWatchers(t)
	leader, topology := protocol.Node{Role: protocol.Coordinator}, layout.Topology()
	s := w.Host(leader).Process().(*server.Server)
	topology.Level = release.Newest
	s.SetTopology(&topology)
	own := s.ReplicaReport().Term
	for _, term := range []uint64{own, own + 1} {
		before := watchers[0].testimonies
		w.Host(leader).Do(func() { _ = s.Receive(leader.At(1), protocol.Encode(&protocol.Testimony{Term: term})) })
		if took := watchers[0].testimonies > before; took != (term == own) {
			t.Errorf("the leader of term %d took a testimony of term %d: %t", own, term, took)
		}
	}
}

// The log rises to a level at once, but frames of that level are lost for five seconds more.
func TestNoTestimonyIsLostWhileTheLevelRises(t *testing.T) {
	r := newCluster(t)
	r.showLevel(release.Newest, everyNode...)
	for range 14 {
		if wait := r.payEvery(time.Second/2, &r.coins[1], 1); wait > time.Second/4 {
			t.Fatalf("a payment took %v", wait)
		}
	}
}
