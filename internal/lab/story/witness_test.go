package story

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file are about the second replica that must agree before a leader acts.

// coinTable returns the memory in which the group's leader keeps its coins.
func (g *shardGroup) coinTable() *table.Table[protocol.Hash] {
	g.stage.alarms.harmed = true
	return field(field(reflect.ValueOf(g.Shard), "set"), "coins").Interface().(*table.Table[protocol.Hash])
}

// storedVotes returns the memory in which the group's leader keeps its votes on the first coordinator's oldest batch.
func (g *shardGroup) storedVotes() []protocol.Vote {
	g.stage.alarms.harmed = true
	batches := field(field(reflect.ValueOf(g.Shard), "groups").Index(0).Addr(), "batches")
	return field(batches.Index(0), "votes").Interface().([]protocol.Vote)
}

// loseOutcome flips a bit of the tag of the only payment in the leader's oldest bucket of outcomes.
func (l *leader) loseOutcome(p protocol.Swap) {
	l.alarms.harmed = true
	outcomes := field(field(reflect.ValueOf(l.Coordinator), "ledger").Addr(), "outcomes")
	tags := field(field(outcomes, "live").Index(0), "tags").Interface().(*table.Table[protocol.Tag])
	for _, run := range tags.Runs(tags.PartOf(&p.Tag)) {
		run[0][12] ^= 1
	}
}

func TestTrap32OneReplicasVotesDecideNothing(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		t.Run(fmt.Sprint("inherited ", inherited), func(t *testing.T) {
			s := newStage(t)
			in, out := s.coinAt(left), s.coinAt(right)
			a := s.open(in)
			p := a.payment(coins{in}, coins{out})
			a.submit(p)
			a.commit()
			if inherited {
				a.tell(left, right) // with these votes a follower may confirm
				s.shards[left].storedVotes()[0] = protocol.Absent
				a = a.successor()
				a.submit(p)
			} else {
				s.shards[left].coinTable().Remove(&in)
			}
			s.run([]int{left, right, third}, a)
			s.expect(p)

			s.shards[left].dropLeader()
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.expectCoins(out)
		})
	}
}

func TestSpentCoinThatAShardsLeaderStillHoldsIsConfirmedNowhere(t *testing.T) {
	for name, cfg := range map[string]server.Config{"gathered": gathered, "spread": {}} {
		t.Run(name, func(t *testing.T) {
			r := onReferenceNetwork(t, cfg)
			coin := r.coins[1]
			r.expect(r.spend(coin, false), protocol.Confirmed)
			r.World.Run(time.Second)
			for site := range protocol.Site(protocol.Sites) {
				if odd := (protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}); r.member(odd).Report().Leads() {
					r.tableOf(odd).Add(&coin)
					if answer := r.submitAt(site, r.spend(coin, false)); answer != protocol.InputAbsent {
						t.Errorf("the second spend got answer %d", answer)
					}
					break
				}
			}
			if r.World.Run(10 * time.Second); !r.balanced() {
				t.Error("the audit did not balance")
			}
		})
	}
}

func TestLeaderThatHasLostAnOutcomeGivesNoOther(t *testing.T) {
	for _, first := range []protocol.Answer{protocol.Confirmed, protocol.InputAbsent} {
		t.Run(fmt.Sprint("answer ", first), func(t *testing.T) {
			s := newStage(t)
			parent, in, out := s.coinAt(third), s.coinAt(left), s.coinAt(right)
			a, other := s.open(parent), s.elect(1)
			p, maker := a.payment(coins{in}, coins{out}), other.payment(coins{parent}, coins{in})
			steps, left := []func(){func() { other.submit(maker) }, func() { a.submit(p) }}, out
			if first == protocol.InputAbsent { // it comes before its input is made
				slices.Reverse(steps)
				left = in
			}
			for _, step := range steps {
				step()
				s.settle(a, other)
			}
			s.expect(p, first)

			a.loseOutcome(p)
			a.submit(p)
			s.settle(a, other) // in which it is replaced
			a.submit(p)
			s.settle(a, other)
			s.expect(p, first)
			s.expectCoins(left)
		})
	}
}

func TestPaymentsDoNotWaitLongForAWitnessThatHasFailed(t *testing.T) {
	for name, fail := range map[string]func(*cluster, protocol.Node){
		"crashed": func(r *cluster, n protocol.Node) { r.Host(n).Crash() },
		"slow": func(r *cluster, n protocol.Node) {
			r.Delay(func(from, _ protocol.Node) bool { return from == n }, 600*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, load := newLoadedCluster(t)
			asked := map[protocol.Node]int{}
			r.Filter = func(from, _ protocol.Node, frame []byte) bool {
				if protocol.KindOf(frame) == protocol.KindTestimony {
					asked[from]++
				}
				return true
			}
			r.World.Run(500 * time.Millisecond)
			for _, group := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if group.Site != leadingSite {
					continue
				}
				followers := []protocol.Node{group.At(0), group.At(1), group.At(3), group.At(4)}
				slices.SortStableFunc(followers, func(a, b protocol.Node) int { return asked[b] - asked[a] })
				if asked[followers[3]]*4 > asked[followers[0]] {
					t.Errorf("%s asks all its followers too often: %v", group, asked)
				}
				fail(r, followers[0])
				fail(r, followers[1])
			}
			r.World.Run(3 * time.Second)
			load.expect(t, 350*time.Millisecond, 0, 1, 2, 3, 4)
		})
	}
}

// Time and again, the follower that a leader has last heard from stops giving testimonies.
func TestLeaderAsksTheOthersWhenItsWitnessIsLate(t *testing.T) {
	r, load := newLoadedCluster(t)
	last, silent := map[protocol.Node]protocol.Node{}, map[protocol.Node]protocol.Node{} // by leader
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) != protocol.KindTestimony {
			return true
		}
		last[to] = from
		return from != silent[to]
	}
	for range 8 {
		r.World.Run(600 * time.Millisecond)
		silent = maps.Clone(last)
	}
	load.expect(t, 250*time.Millisecond, 0, 1, 2, 3, 4)
}

func TestLeaderThatHasLostAnOutcomeNeverCallsItExpiredOrUndecided(t *testing.T) {
	for name, test := range map[string]struct{ bucketSeconds, elapsed int64 }{
		"in time": {1, 0}, "expired in a live bucket": {3600, windowSeconds}, "expired in a complete bucket": {1, windowSeconds},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.coordinatorLimits.BucketSeconds = test.bucketSeconds
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			a.submit(p)
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.agreed += test.elapsed
			s.settle(a)

			a.loseOutcome(p)
			a.ask(p)
			s.settle(a) // in which it is replaced
			s.expect(p)
			a.expectOutcome(p, protocol.Confirmed)
		})
	}
}

func TestNoFlippedBitTurnsOneOutcomeIntoTheOther(t *testing.T) {
	for bit := range 4 {
		s := newStage(t)
		in := s.coinAt(left)
		a := s.open(in)
		good, bad := a.payment(coins{in}, nil), a.payment(coins{s.coinAt(left)}, nil)
		bad.Tag[4] = good.Tag[4] // so that they share a part
		a.submit(good, bad)
		s.settle(a)
		s.expect(good, protocol.Confirmed)
		s.expect(bad, protocol.InputAbsent)

		s.alarms.harmed = true
		bucket := field(field(field(reflect.ValueOf(a.Coordinator), "ledger").Addr(), "outcomes"), "live").Index(0)
		slices.MaxFunc(field(bucket, "rejected").Interface().([][]uint64), slices.Compare)[0] ^= 1 << bit
		for range 2 {
			a.submit(good, bad)
			s.settle(a)
		}
		for p, want := range map[*protocol.Swap]protocol.Answer{&good: protocol.Confirmed, &bad: protocol.InputAbsent} {
			if got := slices.Compact(s.answers[p.Tag]); !slices.Equal(got, []protocol.Answer{want}) {
				t.Errorf("with bit %d flipped the answers were %v, want %v", bit, got, want)
			}
		}
	}
}

func TestCoinThatOnlyTheLeaderHasLostIsNotCalledAbsent(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	s.open(coin)
	if state := s.lookUp(s.coinAt(left)); state != protocol.CoinAbsent {
		t.Fatalf("a coin that was never made has state %d", state)
	}
	s.shards[left].coinTable().Remove(&coin)
	if state := s.lookUp(coin); state != protocol.CoinUnknown {
		t.Fatalf("the coin has state %d", state)
	}
	s.shards[left].dropLeader()
	s.expectOnlyAt(left, coin)
}

func TestCoinThatGoesMissingDuringALookUpIsNotCalledAbsent(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	s.open(coin)
	g := s.shards[left]
	s.must(g.Receive(s.now, validator, &protocol.Lookup{Hashes: coins{coin}}))
	proposed := g.Step(s.tick()).Propose // which do not list the coin
	g.coinTable().Remove(&coin)
	for range 5 {
		for _, entry := range proposed {
			g.Apply(entry)
		}
		effects := g.Step(s.tick())
		if proposed = effects.Propose; len(effects.Send) > 0 {
			t.Fatalf("the leader said %+v", effects.Send[0].Message)
		}
	}
}

// The far site confirms before the leader has the votes.
func TestPaymentThatAnotherSiteHasConfirmedIsNotCalledUndecided(t *testing.T) {
	for _, asked := range []string{"leader", "successor", "deposed leader"} {
		t.Run(asked, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a, f := s.open(in), s.follower()
			l, p := a, a.payment(coins{in}, nil)
			if asked == "deposed leader" {
				l = a.successor()
			}
			l.submitFromAfar(p)
			l.commit()
			f.catchUp()
			f.hear(left, l.votesOf(left))
			f.expectConfirmed(p)

			if asked == "successor" {
				a = a.successor()
				l = a
			}
			a.ask(p)
			s.run(nil, l)
			a.step()
			s.expect(p)

			l.ask(p)
			s.settle(l)
			if got := slices.Compact(s.answers[p.Tag]); !slices.Equal(got, []protocol.Answer{protocol.Confirmed}) {
				t.Errorf("the answers were %v", got)
			}
		})
	}
}

func TestDamageThatNobodyTouchesIsFoundAndRepaired(t *testing.T) {
	for site := range protocol.Site(2) { // a coordinator's leader and a follower
		r := newCluster(t)
		coin, swap := r.coins[1], r.spend(r.coins[2], false)
		swap.Expiry += 200
		r.expect(swap, protocol.Confirmed)
		r.World.Run(time.Second)
		shard := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: 4 - site}
		coordinator := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(&swap.Tag), Site: site}
		tags := func() *table.Table[protocol.Tag] {
			machine := field(reflect.ValueOf(r.member(coordinator)), "machine").Elem()
			return field(field(field(field(machine, "ledger").Addr(), "outcomes"), "live").Index(0), "tags").Interface().(*table.Table[protocol.Tag])
		}
		r.flipBit(shard, coin)
		for _, run := range tags().Runs(tags().PartOf(&swap.Tag)) {
			run[0][12] ^= 1
		}
		r.World.Run(time.Minute)
		_, hasCoin := r.tableOf(shard).Find(&coin)
		_, hasTag := tags().Find(&swap.Tag)
		if !hasCoin || !hasTag || !r.member(shard).Report().Ready || !r.member(coordinator).Report().Ready {
			t.Errorf("a minute later the coin is back: %v, and the outcome is: %v", hasCoin, hasTag)
		}
	}
}

func TestAuditDoesNotCountAFlippedBit(t *testing.T) {
	for site := range protocol.Site(protocol.Sites) {
		r := newCluster(t)
		coins := r.tableOf(protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&r.coins[1]), Site: site})
		for _, run := range coins.Runs(coins.PartOf(&r.coins[1])) {
			run[0][31] ^= 1 // of its value
		}
		if !r.balanced() {
			t.Errorf("with damage at site %s the audit did not balance", site)
		}
	}
}

func TestAuditReadsARangeThatIsTooLargeForOneFrame(t *testing.T) {
	const partBytes = 8 * protocol.HashBytes
	r := newClusterWith(t, server.Config{Shard: shard.Limits{ViewPartBytes: partBytes, ViewChunkBytes: 1}})
	var change coins
	for range 1000 {
		change = append(change, r.coin(1))
	}
	r.pay(r.coins[1:], change)
	r.Latency = func(_, _ protocol.Node) time.Duration { return 50 * time.Millisecond } // so that a range takes seconds
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) != protocol.KindView || len(frame) < 4*partBytes
	}
	var pay func()
	pay = func() {
		host, swap := r.Host(validator), r.swap(change[:1], coins{r.coin(1)})
		host.Do(func() {
			host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(int, protocol.Answer) {}, nil)
		})
		if change = change[1:]; len(change) > 0 {
			r.After(20*time.Millisecond, pay)
		}
	}
	pay()
	if !r.balanced() {
		t.Error("the audit did not balance")
	}
}

// The follower leaves the first payment's other input free, and so votes yes for a rival. That makes
// it vote busy on a third payment, whose other input it leaves free for a fourth.
func TestFollowerThatHasLostACoinPassesOnNoWrongYes(t *testing.T) {
	s := newStage(t)
	lost, second, third, fourth, apart := s.coinAt(left), s.coinAt(left), s.coinAt(left), s.coinAt(left), s.coinAt(left)
	a := s.open(lost, second, third, fourth, apart)
	s.settle(a)
	odd := s.shards[left].followers[0]
	s.shards[left].followers = s.shards[left].followers[1:]
	(&shardGroup{Shard: odd.machine.(*shard.Shard), stage: s}).coinTable().Remove(&lost)

	var swaps []protocol.Swap
	for _, inputs := range []coins{{lost, second}, {second, third}, {third, fourth}, {fourth}, {apart}} {
		swaps = append(swaps, a.payment(inputs, nil))
	}
	a.take(validator.At(odd.site), &protocol.Submit{Swaps: swaps})
	orders := a.intercept(left)
	s.must(s.shards[left].Receive(s.now, a.Self, orders[len(orders)-1]))
	for _, entry := range s.shards[left].Step(s.tick()).Propose {
		odd.Apply(entry)
	}
	var votes []protocol.Vote
	for _, envelope := range odd.Step(s.tick()).Local {
		if m, ok := envelope.Message.(*protocol.LocalVotes); ok {
			votes = m.Receipts[0].Votes
		}
	}
	if slices.Index(votes, protocol.Yes) != len(swaps)-1 {
		t.Errorf("it passed on the votes %v, of which only the last should be yes", votes)
	}
}

// The follower's other ranges match their sums, but lack the payment's output.
func TestFollowerThatHasVotedWronglyServesNoView(t *testing.T) {
	s := newStage(t)
	lost := s.coinAt(left)
	out := s.draw(func(h *protocol.Hash) bool {
		return layout.ShardOf(h) == left && h.Part(layout.PartBits) != lost.Part(layout.PartBits)
	})
	a := s.open(lost)
	odd := s.shards[left].followers[1]
	(&shardGroup{Shard: odd.machine.(*shard.Shard), stage: s}).coinTable().Remove(&lost)
	a.submit(a.payment(coins{lost}, coins{out}))
	s.settle(a)
	a.beginAudit()
	a.talk(left)
	s.expectView(left, out)

	part := out.Part(layout.PartBits)
	s.must(odd.Receive(s.now, validator, &protocol.ViewAsk{Number: 1, From: part, To: part + 1}))
	if view := odd.Step(s.tick()).Send[0].Message.(*protocol.View); view.To > part {
		t.Errorf("it served a view with %d bytes of coins", len(view.Plus))
	}
}

func TestAuditEndsThoughTheLeaderThatRejectedTheLastPaymentHasGone(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	a := s.open(coin)
	other := s.elect(1)
	other.submit(other.payment(coins{s.coinAt(left)}, nil))
	other.tell(left)
	s.shards[left].dropLeader()
	a.beginAudit()
	for range 5 {
		a.talk(left)
		s.view(left)
	}
	s.expectView(left, coin)
}

func TestFloodOfQuestionsWaitsInFrontOfTheLogs(t *testing.T) {
	const calls, each, mostBytes = 40, 1000, 320 << 10
	s := newStage(t)
	a := s.open()
	s.settle(a)
	g, p, coin := s.shards[left], a.payment(nil, nil), s.coinAt(left)
	for range calls {
		s.must(a.Receive(s.now, validator, &protocol.Ask{Refs: slices.Repeat([]protocol.Ref{p.Ref}, each), Serial: 1}))
		s.must(g.Receive(s.now, validator, &protocol.Lookup{Hashes: slices.Repeat(coins{coin}, each)}))
	}
	var proposed [][]byte
	lookups := 0
	for range 20 {
		for range 3 {
			a.step()
			effects := g.Step(s.tick())
			proposed, lookups = append(proposed, effects.Propose...), lookups+len(effects.Send)
		}
		if asked, sought := len(slices.Concat(a.proposed...)), len(slices.Concat(proposed...)); max(asked, sought) > mostBytes {
			t.Fatalf("the logs have %d and %d bytes in flight", asked, sought)
		}
		for a.commit(); len(proposed) > 0; proposed = proposed[1:] {
			g.Apply(proposed[0])
		}
	}
	if len(s.answers[p.Tag]) != calls*each || lookups != calls {
		t.Errorf("%d questions and %d look-ups were answered", len(s.answers[p.Tag]), lookups)
	}
}
