//go:build long

package story

import (
	"encoding/binary"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// In these stories somebody waits long for a sound leader, which must not be blamed for it.

func (r *cluster) termOf(role protocol.Role, group uint16) uint64 {
	return r.member(protocol.Node{Role: role, Group: group, Site: 4}).ReplicaReport().Term
}

// expectNoElection runs f, and fails if any of some groups then has a later term.
func (r *cluster) expectNoElection(groups []protocol.Node, f func()) {
	var before []uint64
	for _, g := range groups {
		before = append(before, r.termOf(g.Role, g.Group))
	}
	f()
	for i, g := range groups {
		if n := r.termOf(g.Role, g.Group) - before[i]; n > 0 {
			r.Errorf("the sound group of %s had %d elections", g, n)
		}
	}
}

func (r *cluster) atEachSiteFor(length, every time.Duration, f func(v *dispatch.Dispatcher)) {
	for end := r.Now() + length; r.Now() < end; r.World.Run(every) {
		for site := range protocol.Site(protocol.Sites) {
			host := r.Host(validator.At(site))
			host.Do(func() { f(host.Process().(*dispatch.Dispatcher)) })
		}
	}
}

func (r *cluster) loseMajority(role protocol.Role, group uint16) {
	for site := range protocol.Site(3) {
		r.Host(protocol.Node{Role: role, Group: group, Site: site + 1}).Kill()
	}
}

func (r *cluster) coinAt(shard uint16, value uint64) protocol.Hash {
	for {
		if h := r.coin(value); layout.ShardOf(&h) == shard {
			return h
		}
	}
}

func shardNumber(n uint16) protocol.Node { return protocol.Node{Role: protocol.Shard, Group: n} }

var bothCoordinators = []protocol.Node{{Role: protocol.Coordinator}, {Role: protocol.Coordinator, Group: 1}}

func TestLookUpsOfALockedCoinMoveNoLeader(t *testing.T) {
	r := newGatheredCluster(t)
	home := layout.ShardOf(&r.coins[1])
	away := (home + 1) % 3
	r.loseMajority(protocol.Shard, away)
	r.submit(r.swap(r.coins[1:2], coins{r.coinAt(away, 100)}))
	r.expectNoElection(append([]protocol.Node{shardNumber(home)}, bothCoordinators...), func() {
		r.atEachSiteFor(time.Minute, time.Second, func(v *dispatch.Dispatcher) { v.Lookup(r.coins[1:2], func(int, protocol.CoinState) {}) })
	})
}

func TestAPaymentWhoseRivalIsInDoubtMovesNoLeader(t *testing.T) {
	r := newGatheredCluster(t)
	home := layout.ShardOf(&r.coins[1])
	away := (home + 1) % 3
	r.loseMajority(protocol.Shard, away)
	first, rival := r.swap(r.coins[1:2], coins{r.coinAt(away, 100)}), r.swap(r.coins[1:2], coins{r.coinAt(home, 100)})
	homes := protocol.Homes{Founders: 2}
	for homes.Of(&first.Ref) == homes.Of(&rival.Ref) {
		for i := range rival.Tag {
			rival.Tag[i] = byte(r.Rand.Uint32())
		}
	}
	r.submit(first)
	r.expectNoElection(append([]protocol.Node{shardNumber(home), shardNumber((home + 2) % 3)}, bothCoordinators...), func() {
		r.atEachSiteFor(40*time.Second, time.Second, func(v *dispatch.Dispatcher) { v.Submit([]protocol.Swap{rival}, func(int, protocol.Answer) {}, nil) })
	})
}

func TestAuditsThatWaitForAShardMoveNoOtherLeader(t *testing.T) {
	r := newGatheredCluster(t)
	r.loseMajority(protocol.Shard, right)
	r.expectNoElection(append([]protocol.Node{shardNumber(left)}, bothCoordinators...), func() {
		r.atEachSiteFor(time.Minute, 5*time.Second, func(v *dispatch.Dispatcher) { v.Audit(func(audit.Result, error) {}) })
	})
}

// Each view takes up to seven seconds to come, as those of a large cluster do.
func TestLongAuditsMoveNoLeader(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) != protocol.KindView || r.Now()%(8*time.Second) > 7*time.Second
	}
	r.expectNoElection(append([]protocol.Node{shardNumber(left)}, bothCoordinators...), func() {
		r.atEachSiteFor(time.Minute, 5*time.Second, func(v *dispatch.Dispatcher) { v.Audit(func(audit.Result, error) {}) })
	})
}

func TestAMoveToAShardWithoutAMajorityMovesNoOtherLeader(t *testing.T) {
	for name, lost := range map[string]protocol.Node{"destination": shardNumber(third), "mover": {Role: protocol.Coordinator}} {
		t.Run(name, func(t *testing.T) {
			r := newGatheredCluster(t)
			topology := layout.Topology()
			topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
			r.Filter = func(_, _ protocol.Node, frame []byte) bool { return protocol.KindOf(frame) != protocol.KindChunk }
			for _, node := range layout.Nodes(protocol.Coordinator) {
				r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
			}
			r.World.Run(time.Second)
			r.loseMajority(lost.Role, lost.Group)
			r.Filter = nil
			if name == "mover" {
				r.expectNoElection([]protocol.Node{shardNumber(left), bothCoordinators[1]}, func() { r.World.Run(time.Minute) })
				return
			}
			r.expectNoElection(append([]protocol.Node{shardNumber(left), shardNumber(right)}, bothCoordinators...), func() { r.World.Run(time.Minute) })
		})
	}
}

// Their validators blame every leader in turn, and must not be believed.
func TestTwoSitesThatGetNoAnswersMoveNoLeader(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) != protocol.KindCoins || to.Site > 1
	}
	r.expectNoElection([]protocol.Node{shardNumber(layout.ShardOf(&r.coins[1]))}, func() {
		r.atEachSiteFor(20*time.Second, time.Second, func(v *dispatch.Dispatcher) { v.Lookup(r.coins[1:2], func(int, protocol.CoinState) {}) })
	})
}

// One site sends a burst that takes some seconds to settle. The other sites' few payments wait behind it.
func TestABurstAtOneSiteMovesNoLeader(t *testing.T) {
	r := newGatheredCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return 25 * time.Millisecond
	}
	r.Limit(func(from, to protocol.Node) bool {
		return from.Role != protocol.Validator && from.Site == leadingSite && to.Site != leadingSite
	}, 16<<20)
	made := uint64(0)
	swaps := func(n int) (swaps []protocol.Swap) {
		for range n {
			var in, out protocol.Hash
			made++
			binary.LittleEndian.PutUint64(in[:], r.Rand.Uint64())
			binary.LittleEndian.PutUint64(in[8:], r.Rand.Uint64())
			binary.LittleEndian.PutUint64(out[:], r.Rand.Uint64())
			swaps = append(swaps, r.swap(coins{in}, coins{out}))
		}
		return swaps
	}
	var longest time.Duration
	trickle := func(v *dispatch.Dispatcher) {
		sent := r.Now()
		v.Submit(swaps(4), func(int, protocol.Answer) { longest = max(longest, r.Now()-sent) }, nil)
	}
	r.atEachSiteFor(5*time.Second, 40*time.Millisecond, trickle)
	r.expectNoElection(append([]protocol.Node{shardNumber(left)}, bothCoordinators...), func() {
		host := r.Host(validator.At(leadingSite))
		host.Do(func() {
			host.Process().(*dispatch.Dispatcher).Submit(swaps(300_000), func(int, protocol.Answer) {}, nil)
		})
		r.atEachSiteFor(20*time.Second, 40*time.Millisecond, trickle)
	})
	t.Log("the longest wait was", longest)
}

// Only the faulty site looks coins up, while all five send payments.
func TestOneSiteThatGetsNoCoinsMovesNoBusyLeader(t *testing.T) {
	r, load := newLoadedCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) != protocol.KindCoins || to.Site != 0
	}
	r.expectNoElection([]protocol.Node{shardNumber(layout.ShardOf(&r.coins[1]))}, func() {
		for range 7 {
			host := r.Host(validator.At(0))
			host.Do(func() { host.Process().(*dispatch.Dispatcher).Lookup(r.coins[1:2], func(int, protocol.CoinState) {}) })
			r.World.Run(time.Second)
		}
	})
	t.Log(load.longest)
}

// Only the faulty site uses one coordinator, as when providers steer. The other coordinator keeps the shards busy.
func TestOneSiteThatGetsNoAnswersMovesNoBusyShard(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) != protocol.KindAnswers || to.Site != 0
	}
	homes := protocol.Homes{Founders: layout.Coordinators}
	r.expectNoElection([]protocol.Node{shardNumber(left), shardNumber(right)}, func() {
		for range 300 {
			for site, group := range []uint16{1, 0, 0, 0, 0} {
				swap := r.swap(coins{r.coin(1)}, coins{r.coin(1)})
				for homes.Of(&swap.Ref) != group {
					swap = r.swap(coins{r.coin(1)}, coins{r.coin(1)})
				}
				host := r.Host(validator.At(protocol.Site(site)))
				host.Do(func() {
					host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(int, protocol.Answer) {}, nil)
				})
			}
			r.World.Run(100 * time.Millisecond)
		}
	})
}

func TestAnElectionIsNotAnnouncedToOtherCoordinators(t *testing.T) {
	r, n := newGatheredCluster(t), 0
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) == protocol.KindLeading && from.Role == to.Role {
			n++
		}
		return true
	}
	r.Host(protocol.Node{Role: protocol.Coordinator, Site: leadingSite}).Kill()
	if r.World.Run(2 * time.Second); n > 0 {
		t.Errorf("it was, %d times", n)
	}
}

func (r *cluster) beginDrain() {
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
	}
}

func TestSlowLinksMoveNoLeader(t *testing.T) {
	for _, trip := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond} {
		r := newGatheredCluster(t)
		r.Latency = func(from, to protocol.Node) time.Duration {
			if from.Site == to.Site {
				return time.Millisecond
			}
			return trip / 2
		}
		r.World.Run(90 * time.Second)
		r.beginDrain()
		r.expectNoElection(append([]protocol.Node{shardNumber(left), shardNumber(right), shardNumber(third)}, bothCoordinators...), func() {
			r.atEachSiteFor(time.Minute, 5*time.Second, func(v *dispatch.Dispatcher) {
				v.Submit([]protocol.Swap{r.swap(coins{r.coin(1)}, coins{r.coin(1)})}, func(int, protocol.Answer) {}, nil)
				v.Lookup(r.coins, func(int, protocol.CoinState) {})
				v.Audit(func(audit.Result, error) {})
			})
		})
	}
}

// Each change of the coordinator's leader would call the moves off. These never end, since their chunks are lost.
func TestOneSiteThatGetsNoAnswersDisturbsNoMove(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		return kind != protocol.KindChunk && (kind != protocol.KindAuditBegun || to.Site != 0)
	}
	r.beginDrain()
	host := r.Host(validator)
	host.Do(func() { host.Process().(*dispatch.Dispatcher).Audit(func(audit.Result, error) {}) })
	r.expectNoElection(bothCoordinators, func() { r.World.Run(3500 * time.Millisecond) })
}

// Probes pass, so nobody can tell whose fault it is. The coordinator leaves with the shard, once.
func TestAShardThatGetsNoOrdersMovesACoordinatorOnlyOnce(t *testing.T) {
	payBesideASiteThatGetsNoOrders(t, 1200*time.Millisecond, 1)
}

func payBesideASiteThatGetsNoOrders(t *testing.T, limit time.Duration, elections uint64) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		return to.Site != leadingSite || kind != protocol.KindOrders && kind != protocol.KindRelay
	}
	before := [...]uint64{r.termOf(protocol.Coordinator, 0), r.termOf(protocol.Coordinator, 1)}
	r.requirePayment(1, limit)
	for group, term := range before {
		if n := r.termOf(protocol.Coordinator, uint16(group)) - term; n > elections {
			t.Errorf("coordinator %d had %d elections", group, n)
		}
	}
}

// A new leader cannot tell whether the move that it inherits is switching, so audits wait for that move's source.
func TestAnAuditBehindAMoveWhoseSourceIsLostIsToldToTryAgain(t *testing.T) {
	r := newGatheredCluster(t)
	r.loseMajority(protocol.Shard, right)
	r.beginDrain()
	r.World.Run(2 * time.Second)
	r.killTheLeaderThatNumbersAudits()
	r.World.Run(2 * time.Minute)
	var failures int
	r.expectNoElection(bothCoordinators, func() {
		r.atEachSiteFor(12*time.Second, 12*time.Second, func(v *dispatch.Dispatcher) {
			v.Audit(func(_ audit.Result, err error) {
				if err != nil {
					failures++
				}
			})
		})
	})
	if failures != protocol.Sites {
		t.Errorf("after 12 s, %d of the five audits have been told to try again", failures)
	}
}
