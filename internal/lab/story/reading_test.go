package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file are about look-ups whose coins stay out of the log.

// readersOf returns the site that leads a coin's shard, and another.
func (r *cluster) readersOf(coin protocol.Hash) (leader, other protocol.Site) {
	for !r.member(holderOf(coin, leader)).Leads() {
		leader++
	}
	return leader, (leader + 1) % protocol.Sites
}

// nameLookUps raises the cluster to the level from which its validators have look-ups named.
func (r *cluster) nameLookUps() *cluster {
	topology := layout.Topology()
	topology.Level = release.Columns
	for _, host := range r.Hosts() {
		host.Do(func() { host.Process().(interface{ SetTopology(*protocol.Topology) }).SetTopology(&topology) })
	}
	r.World.Run(timing.Recover) // a level is not used at once
	return r
}

// lookUpAt asks one site's validator about copies of a coin, and returns the last answer and how long that took.
func (r *cluster) lookUpAt(site protocol.Site, coin protocol.Hash, copies int) (state protocol.CoinState, took time.Duration) {
	r.Helper()
	host, began, left := r.Host(validator.At(site)), r.Now(), copies
	host.Do(func() {
		host.Process().(*dispatch.Dispatcher).Lookup(slices.Repeat(coins{coin}, copies), func(_ int, s protocol.CoinState) { state, left = s, left-1 })
	})
	if !r.RunUntil(time.Minute, func() bool { return left == 0 }) {
		r.Fatal("no reply")
	}
	return state, r.Now() - began
}

func holderOf(coin protocol.Hash, site protocol.Site) protocol.Node {
	return protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}
}

// spreadOut puts 20 ms between any two sites.
func (r *cluster) spreadOut() *cluster {
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond / 10
		}
		return 20 * time.Millisecond
	}
	return r
}

func TestTheCoinsOfALookUpCrossBetweenSitesOnce(t *testing.T) {
	const copies, lookUps = 1000, 100
	r := newCluster(t).spreadOut().nameLookUps()
	leader, other := r.readersOf(r.coins[1])
	for _, site := range []protocol.Site{leader, other} {
		crossings := 0
		r.Filter = func(from, to protocol.Node, frame []byte) bool {
			if from.Site != to.Site && len(frame) >= copies*protocol.HashBytes {
				crossings++
			}
			return true
		}
		for range lookUps {
			if state, took := r.lookUpAt(site, r.coins[1], copies); state != protocol.CoinUnspent || took > 130*time.Millisecond {
				t.Fatalf("after %v site %s was told %d", took, site, state)
			}
		}
		if crossings > lookUps*3/2 { // once a second all replicas are asked
			t.Errorf("the coins of %d look-ups from site %s crossed %d times", lookUps, site, crossings)
		}
	}
}

func TestALookUpTurnsToAnotherReplicaIfItsOwnSitesHasStopped(t *testing.T) {
	r := newCluster(t).spreadOut().nameLookUps()
	coin := r.coins[1]
	_, own := r.readersOf(coin)
	_, usual := r.lookUpAt(own, coin, 1)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); protocol.KindOf(frame) == protocol.KindLookup && len(m.(*protocol.Lookup).Hashes) > 0 && m.(*protocol.Lookup).Way == protocol.Listed {
			t.Error("the coin was put in the log")
		}
		return to != holderOf(coin, own)
	}
	for _, limit := range []time.Duration{usual + 2*timing.RoundTrip, usual + timing.RoundTrip/2} {
		if state, took := r.lookUpAt(own, coin, 1); state != protocol.CoinUnspent || took > limit {
			t.Errorf("the state was %d after %v, want unspent within %v", state, took, limit)
		}
	}
}

func TestALookUpGoesThroughTheLogIfOnlyTheLeaderIsInReach(t *testing.T) {
	r := newCluster(t).spreadOut().nameLookUps()
	leader, own := r.readersOf(r.coins[1])
	r.Cut(func(from, to protocol.Node) bool { return from == validator.At(own) && to.Site != leader })
	if state, took := r.lookUpAt(own, r.coins[1], 1); state != protocol.CoinUnspent || took > timing.Failover {
		t.Errorf("the state was %d after %v", state, took)
	}
}

// The word is changed on its way, since a replica of so small a set would at once find a coin missing.
func TestCoinThatOneOfTwoReadersHasLostIsNotCalledAbsent(t *testing.T) {
	for _, leads := range []bool{false, true} {
		r := newCluster(t).spreadOut().nameLookUps()
		coin := r.coins[1]
		leader, own := r.readersOf(coin)
		r.lookUpAt(own, coin, 1)
		wrong := map[bool]protocol.Site{true: leader, false: own}[leads]
		r.Filter = func(from, to protocol.Node, frame []byte) bool {
			m, _ := protocol.Decode(frame)
			word, is := m.(*protocol.Coins)
			if !is || word.Reader.Term == 0 || from.Site != wrong || word.States[0] != protocol.CoinUnspent {
				return true
			}
			word.States = []protocol.CoinState{protocol.CoinAbsent}
			r.Deliver(from, to, protocol.Encode(word))
			return false
		}
		if state, took := r.lookUpAt(own, coin, 1); state != protocol.CoinUnspent || took > timing.Failover/2 {
			t.Errorf("with the coin lost at site %s, its state was %d after %v", wrong, state, took)
		}
	}
}

func TestNoReaderAnswersALookUpBeforeTheLogHasNamedIt(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	s.open(coin)
	g := s.shards[left]
	g.SetLevel(release.Columns)
	follower := g.followers[0]
	ask := func(id uint64) (words int, proposed [][]byte) {
		s.must(g.Receive(s.now, validator, &protocol.Lookup{ID: id, Hashes: coins{coin}, Way: protocol.Named}))
		s.must(follower.Receive(s.now, validator, &protocol.Lookup{ID: id, Hashes: coins{coin}, Way: protocol.Backing}))
		effects := g.Step(s.tick())
		return len(effects.Send) + len(follower.Step(s.tick()).Local), effects.Propose
	}
	words, first := ask(1)
	if more, _ := ask(2); words+more > 0 {
		t.Fatal("a look-up was answered from a set that a successor may have changed")
	}
	g.Apply(first[0]) // its last entry to commit, proposed before the second look-up came
	if sent := g.Step(s.tick()).Send; len(sent) != 1 || sent[0].Message.(*protocol.Coins).ID != 1 {
		t.Fatalf("%d look-ups were answered, want the first alone", len(sent))
	}
	if words, _ := ask(3); words > 0 {
		t.Fatal("a later look-up was answered by an earlier one's entry")
	}
}
