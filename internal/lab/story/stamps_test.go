package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/stamp"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/checker"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// A stamping is a cluster that has been given a checker at each site. The test makes the stamps, with their keys.
type stamping struct {
	*cluster
	topology protocol.Topology
	keys     [protocol.Sites]stamp.Key
}

var (
	checkerA     = protocol.Node{Role: protocol.Checker}
	coordinatorA = protocol.Node{Role: protocol.Coordinator}
	thiefE       = validator.At(4)
)

func newStamping(t *testing.T) *stamping {
	with := layout
	with.Checkers = 1
	r := &stamping{cluster: newCluster(t), topology: with.Topology()}
	for _, node := range with.Nodes(protocol.Checker) {
		r.keys[node.Site][0] = byte(node.Site) + 1
		host := r.Add(node, func(e env.Env, _ storage.FS) (env.Process, error) {
			c := checker.New(e, checker.Config{Self: node, Key: r.keys[node.Site], Verifiers: []checker.Verifier{nil}})
			c.SetTopology(&r.topology)
			return c, nil
		})
		if err := host.Start(); err != nil {
			t.Fatal(err)
		}
	}
	r.show(&r.topology, layout.AllNodes()...)
	r.World.Run(10 * time.Second)
	return r
}

func (r *stamping) show(t *protocol.Topology, nodes ...protocol.Node) {
	for _, node := range nodes {
		host := r.Host(node)
		host.Do(func() { host.Process().(interface{ SetTopology(*protocol.Topology) }).SetTopology(t) })
	}
}

// stamped returns a payment of one of the coins, whose home is the first coordinator.
func (r *stamping) stamped(coin int, by protocol.Node) protocol.Swap {
	swap := r.swap(r.coins[coin:coin+1], coins{r.coin(100)})
	swap.Tag[0], swap.Tail = 0, protocol.Tail{1} // a checker always derives a tail
	swap.Stamp = protocol.NewStamp(by, r.keys[by.Site].NewSealer().Seal(&swap))
	return swap
}

// answersTo returns what a thief is told of some swaps in one frame.
func (r *stamping) answersTo(swaps ...protocol.Swap) (answers []protocol.Answer) {
	before := r.Filter
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); to == thiefE && protocol.KindOf(frame) == protocol.KindAnswers {
			for _, reply := range m.(*protocol.Answers).Replies {
				answers = append(answers, reply.Answer)
			}
		}
		return before == nil || before(from, to, frame)
	}
	r.Deliver(thiefE, coordinatorA, protocol.Encode(&protocol.Submit{Swaps: swaps}))
	r.World.Run(2 * time.Second)
	r.Filter = before
	return answers
}

func (r *stamping) want(got []protocol.Answer, want ...protocol.Answer) {
	if r.Helper(); !slices.Equal(got, want) {
		r.Errorf("the answers are %v, want %v", got, want)
	}
}

func TestTrapD1ASwapThatDoesNotFitItsStampChangesNothingAndSparesItsFrame(t *testing.T) {
	r := newStamping(t)
	victim := r.stamped(1, checkerA)
	for _, change := range []func(*protocol.Swap){
		func(s *protocol.Swap) { s.Outputs = coins{r.coin(100)} },
		func(s *protocol.Swap) { s.Inputs = coins{r.coin(100)} },
		func(s *protocol.Swap) { s.Inputs, s.Outputs = slices.Concat(s.Inputs, s.Outputs), nil },
		func(s *protocol.Swap) { s.Expiry -= 1000 },
		func(s *protocol.Swap) { s.Tag[15]++ },
		func(s *protocol.Swap) { s.Tail[15]++ },
		func(s *protocol.Swap) { s.Tail = protocol.Tail{} },
		func(s *protocol.Swap) { s.Order = []byte{1} },
		func(s *protocol.Swap) { s.Stamp[len(s.Stamp)-1]++ },
		func(s *protocol.Swap) { s.Stamp = protocol.NewStamp(checkerA.At(1), s.Stamp.Seal()) },
		func(s *protocol.Swap) { s.Stamp = protocol.Stamp{} },
	} {
		forged := victim
		change(&forged)
		r.want(r.answersTo(forged), protocol.Unstamped)
	}
	forged := victim
	forged.Outputs = coins{r.coin(100)}
	r.want(r.answersTo(forged, victim, forged), protocol.Unstamped, protocol.Unstamped, protocol.Confirmed)
	r.want(r.answersTo(forged), protocol.Unstamped)
	if alarms := r.member(coordinatorA).Report().Coordinator.BadStamps; !slices.Equal(alarms, []health.BadStamp{{Validator: thiefE, Checker: checkerA}}) || !r.balanced() {
		t.Errorf("the alarms are %v, or the audit does not balance", alarms)
	}
}

// The first leader dies with the payment admitted and its orders lost, so its successor waits for a copy's hashes.
func TestTrapD1ASuccessorTakesNoHashesFromAnUnstampedCopy(t *testing.T) {
	r := newStamping(t)
	victim := r.stamped(1, checkerA)
	r.Filter = func(from, to protocol.Node, _ []byte) bool { return from != coordinatorA || to.Role != protocol.Shard }
	r.Deliver(thiefE, coordinatorA, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{victim}}))
	r.World.Run(200 * time.Millisecond)
	r.Host(coordinatorA).Kill()
	forged := victim
	forged.Outputs = coins{r.coin(1000)}
	for range 40 {
		r.Deliver(thiefE, coordinatorA.At(1), protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{forged}}))
		r.World.Run(50 * time.Millisecond)
	}
	if answer := r.submit(victim); answer != protocol.Confirmed || !r.balanced() {
		t.Errorf("the answer is %d, or the audit does not balance", answer)
	}
}

func TestTrapD10TheLogNeedsStampsWhateverALeadersMapSays(t *testing.T) {
	r := newStamping(t)
	old := r.topology
	old.Stamped = false
	for site := range protocol.Site(protocol.Sites) {
		host := r.Host(coordinatorA.At(site))
		if host.Kill(); host.Start() != nil {
			t.Fatal("it does not start")
		}
		r.show(&old, host.Node)
	}
	r.World.Run(30 * time.Second)
	swap := r.stamped(1, checkerA)
	bare := swap
	bare.Stamp = protocol.Stamp{}
	r.want(r.answersTo(bare, swap), protocol.Unstamped, protocol.Confirmed)
}

func TestTrapD10ALogThatHasYetToNeedStampsTakesNoSwapWithout(t *testing.T) {
	with := layout
	with.Checkers = 1
	r := &stamping{cluster: newCluster(t), topology: with.Topology()}
	bare := r.stamped(1, checkerA)
	bare.Stamp = protocol.Stamp{}
	r.Filter = func(_, to protocol.Node, frame []byte) bool { // so the need cannot be committed
		return to.Role != protocol.Checker && protocol.KindOf(frame) != protocol.KindRaftLog
	}
	r.show(&r.topology, coordinatorA)
	r.want(r.answersTo(bare), protocol.Unstamped)
}

// Messages of a new level are held back for five seconds after it rises.
func TestTrapD15ARiseOfTheLevelStripsNoStamp(t *testing.T) {
	swap := protocol.Swap{Inputs: coins{{1}}, Stamp: protocol.Stamp{2}}
	if m, err := protocol.Decode(protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{swap}})); err != nil || m.(*protocol.Submit).Swaps[0].Stamp != swap.Stamp {
		t.Errorf("at the base level the swap arrives as %+v, %v", m, err)
	}
	if _, err := protocol.Decode(protocol.Encode(&protocol.Answers{Replies: []protocol.Reply{{Answer: protocol.Unstamped}}})); err != nil || protocol.Unstamped.Final() {
		t.Errorf("the refusal is an outcome, or cannot be read at the base level: %v", err)
	}
}

func TestTrapD4KeysComeOnlyFromCheckersAndGoOnlyToCoordinators(t *testing.T) {
	r := newStamping(t)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) == protocol.KindRelay || to.Role == protocol.Validator && protocol.KindOf(frame) == protocol.KindKey {
			t.Errorf("%s has passed a frame on to %s", from, to)
		}
		return true
	}
	key := protocol.Encode(&protocol.Key{Secret: [32]byte{9}})
	for _, m := range []struct {
		from, to protocol.Node
		frame    []byte
	}{
		{thiefE, checkerA, protocol.Encode(&protocol.KeyAsk{})},
		{thiefE, coordinatorA, key},
		{coordinatorA.At(1), coordinatorA, protocol.Encode(&protocol.Relay{Outsider: checkerA, Frame: key})},
		{checkerA, coordinatorA, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{r.stamped(1, checkerA)}})},
	} {
		if r.Host(m.to).Process().Receive(m.from, m.frame) == nil {
			t.Errorf("%s takes a frame of kind %d from %s", m.to, protocol.KindOf(m.frame), m.from)
		}
	}
	r.Deliver(checkerA, coordinatorA.At(1), key)
	r.World.Run(time.Second)
}

func TestTrapD16AKeyGoesWithItsCredentialAndNoBadStampTakesItAway(t *testing.T) {
	r := newStamping(t)
	forged := r.stamped(1, checkerA)
	forged.Expiry++
	r.Host(checkerA).Kill()
	r.want(r.answersTo(forged, r.stamped(2, checkerA)), protocol.Unstamped, protocol.Confirmed)

	// One checker is revoked and another replaced, and both go on offering their keys.
	revoked, replaced := checkerA.At(1), checkerA.At(2)
	r.Host(replaced).Kill()
	r.member(coordinatorA).SetCredentials(server.Credentials{
		Generation: func(n protocol.Node) uint64 { return map[protocol.Node]uint64{replaced: 7}[n] },
		Knows:      func(n protocol.Node, _ uint64) bool { return n != revoked },
	})
	r.show(&r.topology, coordinatorA)
	r.Deliver(replaced, coordinatorA, protocol.Encode(&protocol.Key{Secret: r.keys[replaced.Site]}))
	r.World.Run(time.Second)
	r.want(r.answersTo(r.stamped(3, revoked), r.stamped(4, replaced), r.stamped(5, checkerA.At(3))), protocol.Unstamped, protocol.Unstamped, protocol.Confirmed)
}

// auditBeside runs an audit while a thief changes what one node sends, or adds to it.
func (r *stamping) auditBeside(thief protocol.Node, forge func(to protocol.Node, m protocol.Message)) (result audit.Result) {
	forged := map[string]bool{}
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		m, err := protocol.Decode(slices.Clone(frame))
		if from != thief || err != nil || forged[string(frame)] {
			return true
		}
		forge(to, m)
		changed := protocol.EncodeAt(r.topology.Level, m)
		forged[string(changed)] = true
		r.Deliver(from, to, changed)
		return false
	}
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Audit(func(got audit.Result, err error) {
			if result = got; err != nil {
				r.Error(err)
			}
			done()
		})
	})
	r.Filter = nil
	return result
}

// makeMoney does what a thief with a validator and a checker can.
func (r *stamping) makeMoney() protocol.Hash {
	coin, swap := r.coin(1e6), r.stamped(1, checkerA)
	swap.Outputs = append(swap.Outputs, coin)
	swap.Stamp = protocol.NewStamp(checkerA, r.keys[0].NewSealer().Seal(&swap))
	r.want(r.answersTo(swap), protocol.Confirmed)
	return coin
}

func TestTrapD18AStolenCoordinatorsSupplyHidesNoMoney(t *testing.T) {
	r := newStamping(t)
	r.makeMoney()
	for site := range protocol.Site(2) { // the leader, and a follower
		thief, accomplice := coordinatorA.At(site), coordinatorA.At(3)
		result := r.auditBeside(thief, func(to protocol.Node, m protocol.Message) {
			switch m := m.(type) {
			case *protocol.Supply:
				m.Minted.Lo += 1e6
			case *protocol.OwnSupply:
				m.Minted.Lo += 1e6
				r.Deliver(thief, to, protocol.Encode(m))
				if r.member(accomplice).Receive(thief, protocol.Encode(&protocol.Relay{Outsider: to, Outbound: true, Frame: protocol.Encode(m)})) == nil {
					t.Error("another site passes the thief's supply on as its own")
				}
			}
		})
		if result.Balanced() || result.Minted.Lo != 1000 {
			t.Errorf("beside %s the audit finds %+v", thief, result)
		}
	}
}

func TestTrapD19AStolenShardReplicaHidesMoneyFromNoAudit(t *testing.T) {
	r := newStamping(t)
	coin := r.makeMoney()
	part, lies := coin.Part(layout.PartBits), 0
	coin.Fold()
	for lost := range 2 {
		for site := range protocol.Site(protocol.Sites - 2*lost) {
			thief := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}
			earlier := lies
			result := r.auditBeside(thief, func(_ protocol.Node, m protocol.Message) {
				if view, is := m.(*protocol.View); is && view.From <= part && part < view.To {
					view.Minus, lies = append(view.Minus, coin[:]...), lies+1
				}
			})
			if result.Balanced() || result.Unspent.Value.Lo != 1000+1e6 || lies > earlier && result.Doubt == "" {
				t.Errorf("beside %s, with %d sites lost, the audit finds %+v", thief, 2*lost, result)
			}
		}
		for _, host := range r.Hosts() {
			if host.Node.Site > 2 {
				host.Kill()
			}
		}
		r.World.Run(10 * time.Second)
	}
	if lies < 4 {
		t.Errorf("the thieves were read only %d times", lies)
	}
}

func TestTrapD8NoViewIsRelayed(t *testing.T) {
	r, shard := newStamping(t), protocol.Node{Role: protocol.Shard}
	if r.member(shard).Receive(shard.At(1), protocol.Encode(&protocol.Relay{Outsider: validator, Outbound: true, Frame: protocol.Encode(&protocol.View{})})) == nil {
		t.Error("a replica passes another's view on as its own")
	}
}

func TestTrapD20AFalseListOfShardsHidesNoMoney(t *testing.T) {
	r := newStamping(t)
	coin := r.makeMoney()
	result := r.auditBeside(coordinatorA, func(_ protocol.Node, m protocol.Message) {
		if begun, is := m.(*protocol.AuditBegun); is {
			begun.Shards = slices.DeleteFunc(begun.Shards, func(shard uint16) bool { return shard == layout.ShardOf(&coin) })
		}
	})
	if result.Doubt == "" {
		t.Errorf("an audit that left out a shard finds %+v", result)
	}

	// Nor does it take the list from another group, with a shard twice, or for an audit that is over.
	other := protocol.Node{Role: protocol.Coordinator, Group: 1}
	result = r.auditBeside(validator, func(_ protocol.Node, m protocol.Message) {
		if begin, is := m.(*protocol.AuditBegin); is {
			r.Deliver(other, validator, protocol.Encode(&protocol.AuditBegun{Nonce: begin.Nonce, Number: result.Number + 1, Shards: []uint16{0}}))
			r.Deliver(coordinatorA.At(1), validator, protocol.Encode(&protocol.AuditBegun{Nonce: begin.Nonce, Number: result.Number + 1, Shards: []uint16{0, 0, 1}}))
			r.Deliver(coordinatorA.At(1), validator, protocol.Encode(&protocol.AuditBegun{Nonce: begin.Nonce, Number: result.Number, Shards: []uint16{0}}))
		}
	})
	if result.Doubt != "" || result.Unspent.Value.Lo != 1000+1e6 {
		t.Errorf("the audit finds %+v", result)
	}
}
