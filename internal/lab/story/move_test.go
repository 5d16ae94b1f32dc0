package story

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The stories in this file move ranges between shards.

var numberer = protocol.Node{Role: protocol.Coordinator, Group: protocol.AuditGroup}

// A parcel is a message from one shard to another.
type parcel struct {
	from, to int
	site     protocol.Site
	message  protocol.Message
}

// moveOf names a move of a coin's range.
func moveOf(number uint64, h protocol.Hash, from, to uint16) protocol.Move {
	return protocol.Move{Number: number, From: from, To: to, Ranges: []uint16{uint16(h.Part(layout.PartBits))}}
}

// coinBeside invents a coin in the same range as another.
func (s *stage) coinBeside(other protocol.Hash) protocol.Hash {
	return s.draw(func(h *protocol.Hash) bool { return h.Part(layout.PartBits) == other.Part(layout.PartBits) })
}

// orderMove gives a shard an order in the coordinator's name, and returns the stage that it is then at.
func (s *stage) orderMove(shard uint16, m protocol.Move, stage protocol.Stage) (reached protocol.Stage) {
	for _, reply := range s.toShard(int(shard), numberer, &protocol.MoveOrder{Move: m, Stage: stage}) {
		reached = reply.(*protocol.MoveReport).Stage
	}
	return reached
}

// carry delivers what the shards send each other, until they have nothing more to say. It returns all of that.
func (s *stage) carry() (carried []parcel) {
	for ; len(s.parcels) > 0; s.parcels = s.parcels[1:] {
		p := s.parcels[0]
		s.toShard(p.to, protocol.Node{Role: protocol.Shard, Group: uint16(p.from)}, p.message)
		carried = append(carried, p)
	}
	return carried
}

// carryUntilReleased delivers what the shards send each other, until a source announces a release. That is left undelivered.
func (s *stage) carryUntilReleased() (released bool) {
	for ; len(s.parcels) > 0; s.parcels = s.parcels[1:] {
		p := s.parcels[0]
		if chunk, ok := p.message.(*protocol.Chunk); ok && chunk.Released {
			return true
		}
		s.toShard(p.to, protocol.Node{Role: protocol.Shard, Group: uint16(p.from)}, p.message)
	}
	return false
}

// copyRanges takes a move as far as its pause.
func (s *stage) copyRanges(m protocol.Move) []parcel {
	s.orderMove(m.To, m, protocol.Copying)
	s.orderMove(m.From, m, protocol.Copying)
	return s.carry()
}

// move makes a whole move behind the coordinators' backs, and returns what the shards sent each other.
func (s *stage) move(m protocol.Move) []parcel {
	s.Helper()
	carried := s.copyRanges(m)
	s.orderMove(m.From, m, protocol.Paused)
	carried = append(carried, s.carry()...)
	s.expectStage(m, protocol.Done)
	return carried
}

func (s *stage) expectStage(m protocol.Move, want protocol.Stage) {
	s.Helper()
	if got := s.orderMove(m.From, m, protocol.Copying); got != want {
		s.Fatalf("the source of move %d is at stage %d, want %d", m.Number, got, want)
	}
}

// expectOnlyAt checks that one shard says that a coin is unspent, and that the others say nothing of it.
func (s *stage) expectOnlyAt(owner int, h protocol.Hash) {
	s.Helper()
	for shard := range s.shards {
		want, got := protocol.CoinUnknown, protocol.CoinUnknown
		if shard == owner {
			want = protocol.CoinUnspent
		}
		for _, reply := range s.toShard(shard, validator, &protocol.Lookup{Hashes: coins{h}}) {
			got = reply.(*protocol.Coins).States[0]
		}
		if got != want {
			s.Fatalf("shard %d says that the coin is in state %d, want %d", shard, got, want)
		}
	}
}

// aim gives a leader a map whose goal is some shards.
func (l *leader) aim(number uint64, shards ...uint16) {
	t := layout.Topology()
	t.Goal.Number, t.Goal.Shards = number, shards
	l.SetTopology(&t)
}

func (l *leader) progress() protocol.Progress { return describe(l).Coordinator.Progress }

// work lets l and the shards work until done says so.
func (l *leader) work(done func() bool) {
	l.Helper()
	for deadline := l.now + time.Minute; !done(); {
		l.commit()
		l.talk(left, right, third)
		if l.carry(); l.now > deadline {
			l.Fatalf("the work does not end: %+v", l.progress())
		}
	}
}

// reach lets l work until it has reached a goal.
func (l *leader) reach(goal uint64) {
	l.Helper()
	l.work(func() bool { return l.progress().Goal == goal && l.progress().Left == 0 })
}

// placement asks l what its log says of owners and handovers.
func (l *leader) placement() *protocol.Placement {
	l.must(l.Receive(l.now, validator, new(protocol.PlacementAsk)))
	heard := len(l.heard)
	l.step()
	at := slices.IndexFunc(l.heard[heard:], func(m protocol.Message) bool { return m.Kind() == protocol.KindPlacement })
	return l.heard[heard+at].(*protocol.Placement)
}

func TestTrap18AShardSaysMovedAndNeverAbsent(t *testing.T) {
	s := newStage(t)
	in, other := s.coinAt(left), s.coinAt(third)
	a := s.open(in, other)
	s.move(moveOf(1, in, left, right))
	s.restart(left)
	s.restart(right)
	s.expectOnlyAt(right, in)
	if coins := describe(s.shards[left]).Shard.Coins; coins != 0 {
		t.Fatalf("the source has kept %d coins", coins)
	}

	spend := a.payment(coins{in}, coins{s.coinAt(third)})
	a.submit(spend)
	s.settle(a)
	s.expect(spend, protocol.Confirmed)
	if len(s.retried) > 0 {
		t.Error("the provider was charged for the move")
	}

	b := a.successor() // which has not heard of the move either
	pay := b.payment(coins{other}, coins{s.coinBeside(in)})
	b.submit(pay)
	s.settle(b)
	s.expect(pay, protocol.Confirmed)
	s.expectOnlyAt(right, pay.Outputs[0])
}

func TestTrap19AStoredVoteIsRepeatedWhoeverOwnsTheRange(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.commit()
	a.talk(left, right)
	a.step()
	s.expect(p, protocol.Confirmed)
	a.tell(left) // the Decide is lost, and so is the other Resolve

	s.move(moveOf(1, in, left, third))
	b := a.successor()
	s.settle(b)
	b.expectOutcome(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestTrap19PausedIsAsDurableAsAnyVote(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	blocker := s.coinBeside(in)
	a := s.open(in, blocker)
	a.submit(a.payment(coins{blocker}, nil))
	a.tell(left)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)

	a.submit(a.payment(coins{in}, nil))
	prepare := a.intercept(left)
	vote := func() protocol.Vote { return a.deliver(left, prepare)[0].(*protocol.Votes).Receipts[0].Votes.At(0) }
	first := vote()
	s.orderMove(left, m, protocol.CalledOff)
	s.restart(left)
	if again := vote(); first != protocol.Moved || again != first {
		t.Fatalf("the votes were %d and then %d", first, again)
	}
}

func TestARangeIsReleasedOnlyWhenNoneOfItsHashesIsHeld(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(third)
	change := s.coinBeside(in)
	a := s.open(in)
	doomed := a.payment(coins{in, s.coinAt(right)}, coins{change})
	a.submit(doomed)
	a.talk(left)

	m := moveOf(1, in, left, right)
	s.copyRanges(m) // the copy has the swap, which will be undone
	s.orderMove(left, m, protocol.Paused)
	s.carry()
	s.expectStage(m, protocol.Paused)
	a.commit()
	a.talk(right, left)
	a.commit()
	a.talk(left)
	s.carry()
	s.expectStage(m, protocol.Done)
	s.expectOnlyAt(right, in)

	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestChangesDuringTheCopyReachTheNewOwner(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	out := s.coinBeside(in)
	a := s.open(in)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)

	s.orderMove(left, m, protocol.Paused)
	if carried := s.carry(); len(carried) != 2+2*protocol.Sites {
		t.Errorf("the switch took %d messages, and not one chunk, the release to each site, and their acknowledgements", len(carried))
	}
	s.expectOnlyAt(right, out)
	if coins := describe(s.shards[right]).Shard.Coins; coins != 1 {
		t.Errorf("the destination has %d coins", coins)
	}
}

func TestACopyThatDiffersFromItsSourceIsNotOwned(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	s.orderMove(right, m, protocol.Copying)
	s.orderMove(left, m, protocol.Copying)
	s.parcels[0].message.(*protocol.Chunk).Present[0][31]++
	s.move(m)
	s.expectOnlyAt(right, in)
}

// A link that loses large packets still carries acknowledgements, which then show no progress.
func TestACopyThatMakesNoProgressTriesEverySite(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	s.orderMove(right, m, protocol.Copying)
	var tried protocol.SiteSet
	for until := s.now + 5*time.Second; s.now < until; {
		s.orderMove(left, m, protocol.Copying)
		for _, p := range s.parcels {
			tried |= protocol.SetOf(p.site)
			ack := &protocol.ChunkAck{Move: m.Number, Stream: p.message.(*protocol.Chunk).Stream}
			s.toShard(left, protocol.Node{Role: protocol.Shard, Group: right, Site: p.site}, ack)
		}
		s.parcels = nil
	}
	if tried != protocol.SetOf(0, 1, 2, 3, 4) {
		t.Errorf("the chunk went only to the sites %05b", tried)
	}
}

func TestTrap20ALateStepCannotRepeatAMove(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	there := moveOf(1, in, left, right)
	late := s.move(there)
	s.move(moveOf(2, in, right, left))
	s.restart(right)

	s.orderMove(right, there, protocol.Copying)
	s.parcels = late
	s.carry()
	s.expectOnlyAt(left, in)

	// The range is on its way again, but has not been released.
	s.orderMove(right, moveOf(3, in, left, right), protocol.Copying)
	s.parcels = late
	s.carry()
	s.expectOnlyAt(left, in)
}

func TestTrap20AReleaseIsNeverUndone(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	s.carryUntilReleased()
	s.parcels = nil // the word of the release is lost, and then the source's leader is
	s.restart(left)
	s.orderMove(left, m, protocol.CalledOff)
	s.expectStage(m, protocol.Released)
	s.carry()
	s.expectStage(m, protocol.Done)
	s.expectOnlyAt(right, in)
}

func TestARangeIsReleasedOnlyWhenItsDestinationHasAllOfIt(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	s.expectStage(m, protocol.Paused)
	late := s.parcels

	s.parcels = nil
	s.restart(left) // a new leader does not make payments wait for another copy
	s.orderMove(left, m, protocol.Copying)
	s.expectStage(m, protocol.CalledOff)
	s.parcels = late
	s.carry()
	s.expectOnlyAt(left, in)
}

func TestAfterTheReleaseNewLeadersSendNoHashes(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	early := s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	s.carryUntilReleased()
	s.restart(left)
	s.restart(right)

	// Neither another stream nor another move takes the whole copy away.
	stream := *early[0].message.(*protocol.Chunk)
	stream.Stream.Term, stream.Present = stream.Stream.Term+100, nil
	s.parcels = []parcel{{from: left, to: right, message: &stream}}
	s.orderMove(right, moveOf(2, s.coinAt(third), third, right), protocol.Copying)
	s.expectStage(m, protocol.Released)
	for _, p := range s.carry() {
		if chunk, ok := p.message.(*protocol.Chunk); ok && len(chunk.Present) > 0 {
			t.Error("the range was copied again")
		}
	}
	s.expectOnlyAt(right, in)
}

// Its stream matches its own sums, so only its followers can tell.
func TestALeaderThatHasMissedACoinReleasesNothing(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	s.shards[left].coinTable().Remove(&in)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	s.carry()
	s.shards[left].dropLeader()
	s.toShard(left, validator, &protocol.Lookup{})
	s.expectOnlyAt(left, in)
}

func TestALeaderThatHasForgottenItsReleaseCallsNothingOff(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	s.carryUntilReleased()
	s.parcels, s.alarms.harmed = nil, true
	field(field(reflect.ValueOf(s.shards[left].Shard), "ranges").Addr(), "stage").SetUint(uint64(protocol.Released ^ 1))
	for range 3 {
		if s.orderMove(left, m, protocol.CalledOff) == protocol.CalledOff {
			t.Fatal("it said that the move was called off")
		}
	}
	s.shards[left].dropLeader()
	s.expectStage(m, protocol.Released)
	s.carry()
	s.expectOnlyAt(right, in)
}

func TestASourceCallsOffAPauseThatLasts(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	stuck := s.coinBeside(in)
	a := s.open(in, stuck)
	other := s.elect(1)
	other.submit(other.payment(coins{stuck}, nil))
	other.tell(left) // and then that group loses its majority

	m := moveOf(1, in, left, right)
	s.copyRanges(m)
	s.orderMove(left, m, protocol.Paused)
	p := a.payment(coins{in}, nil)
	a.submit(p)
	s.run([]int{left}, a)
	s.expect(p, protocol.Confirmed)

	s.settle(a, other)
	s.orderMove(left, m, protocol.Paused) // a late copy
	s.expectStage(m, protocol.CalledOff)
}

func TestTrap21ASuccessorsHorizonReachesAShardThatItThinksEmpty(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(third)
	a := s.open(in)
	other := s.elect(1)
	a.aim(1, left, right)
	a.reach(1)
	other.aim(1, left, right)
	s.settle(other)
	other.take(a.Self, a.placement())
	other.reach(1)
	a.aim(2, third)
	a.reach(2)

	// The other group's leader learns of the new owner from a vote, and its Admit is then lost.
	other.submit(other.payment(coins{s.coinBeside(in)}, nil))
	s.settle(other)
	other.submit(other.payment(coins{in}, nil))
	if other.tell(third); describe(s.shards[third]).Shard.Held == 0 {
		t.Fatal("nothing was locked")
	}
	s.settle(other.successor())
	s.expectOnlyAt(third, in)
}

func TestTrap22ADrainedShardIsNeededUntilItsBatchesHaveFinished(t *testing.T) {
	s := newStage(t)
	in, later := s.coinAt(third), s.coinAt(third)
	a := s.open(in, later)
	other := s.elect(1)
	a.aim(1, left, right)
	a.reach(1)

	other.aim(1, left, right)
	s.settle(other)
	if other.progress().Left == 0 {
		t.Fatal("a group that still goes by the old owners has nothing left to do")
	}
	p := other.payment(coins{in}, nil)
	other.submit(p)
	other.take(a.Self, a.placement())
	s.run([]int{left, right}, other)
	if other.progress().Left == 0 {
		t.Fatal("a group that awaits the drained shard's vote has nothing left to do")
	}
	s.settle(other)
	other.reach(1)
	s.expect(p, protocol.Confirmed)

	// The shard is gone, and the next leader's map is that of genesis.
	stale := other.successor()
	p = stale.payment(coins{later}, nil)
	stale.submit(p)
	s.run([]int{left, right}, stale)
	s.expect(p, protocol.Confirmed)
}

// audits returns the audits that have been given numbers.
func (s *stage) audits() (begun []*protocol.AuditBegun) {
	for _, m := range s.heard {
		if m, ok := m.(*protocol.AuditBegun); ok && m.Number != 0 {
			begun = append(begun, m)
		}
	}
	return begun
}

// counted returns the coins in the views of an audit, or false if one cannot be read.
func (s *stage) counted(audit *protocol.AuditBegun) (coins int, readable bool) {
	for _, shard := range audit.Shards {
		view := s.toShard(int(shard), validator, &protocol.ViewAsk{Number: audit.Number, To: layout.Ranges()})[0].(*protocol.View)
		if view.To < layout.Ranges() {
			return 0, false
		}
		coins += (len(view.Plus) - len(view.Minus)) / protocol.HashBytes
	}
	return coins, true
}

// everyRange invents a coin for each range.
func (s *stage) everyRange() (all coins) {
	for r := range layout.Ranges() {
		all = append(all, s.draw(func(h *protocol.Hash) bool { return h.Part(layout.PartBits) == r }))
	}
	return all
}

func TestTrap23AuditsAndMovesTakeTurns(t *testing.T) {
	s := newStage(t)
	all := s.everyRange()
	a := s.open(all...)
	a.aim(1, left)
	// An audit is always under way, with another waiting. Each lasts long enough for a copy.
	a.take(validator, &protocol.AuditBegin{Nonce: 0})
	for nonce := uint64(0); a.progress().Goal == 0 || a.progress().Left > 0; nonce++ {
		if nonce > 2*uint64(len(all)) {
			t.Fatal("audits starve the moves")
		}
		s.heard = nil
		a.work(func() bool { a.take(validator, &protocol.AuditBegin{Nonce: nonce}); return len(s.audits()) > 0 })
		audit, until := s.audits()[0], s.now+1500*time.Millisecond
		a.work(func() bool { a.take(validator, &protocol.AuditBegin{Nonce: nonce}); return s.now > until })
		if coins, readable := s.counted(audit); !readable || coins != len(all) {
			t.Fatalf("audit %d counts %d of %d coins (readable: %t)", audit.Number, coins, len(all), readable)
		}
		a.take(validator, &protocol.AuditBegin{Nonce: nonce + 1})
		a.take(validator, &protocol.AuditEnd{Nonce: nonce})
	}
}

func TestTrap23ASuccessorBeginsNoAuditWhileARangeMayBeOnItsWay(t *testing.T) {
	s := newStage(t)
	all := s.everyRange()
	a := s.open(all...)
	a.aim(1, left, right)
	for !s.carryUntilReleased() {
		a.commit()
		a.talk(left, right, third)
	}

	b := a.successor()
	for range 50 { // the word of the release is slow
		b.take(validator, &protocol.AuditBegin{Nonce: 1})
		b.commit()
		b.talk(left, right, third)
	}
	if len(s.audits()) > 0 {
		t.Fatal("an audit began while a range had no owner")
	}
	b.work(func() bool { b.take(validator, &protocol.AuditBegin{Nonce: 1}); return len(s.audits()) > 0 })
}

func TestTrap23ASwitchEndsTheViewsOfEarlierAudits(t *testing.T) {
	for _, marked := range [][]int{{left, right}, {left}, {right}, {}} {
		s := newStage(t)
		in := s.coinAt(left)
		a := s.open(in)
		a.beginAudit()
		markers := [][]protocol.Message{a.intercept(left), a.intercept(right)}
		for _, shard := range marked {
			a.deliver(shard, markers[shard])
		}

		// The audit has been given up, though its auditor is still reading.
		m := moveOf(1, in, left, right)
		s.copyRanges(m)
		s.toShard(left, numberer, &protocol.MoveOrder{Move: m, Stage: protocol.Paused, Audit: 1})
		s.carry()
		for shard := range markers {
			a.deliver(shard, markers[shard])
			if _, ready := s.view(shard); ready {
				t.Errorf("shard %d has a view from before the switch (marked before it: %t)", shard, slices.Contains(marked, shard))
			}
		}
	}
}

// One false report of a coordinator's progress lets the map remove an empty shard that a move still names.
func TestAMoveEndsThoughOneOfItsShardsHasBeenRemoved(t *testing.T) {
	removeThird := func(l *leader, goal uint64) {
		t := layout.Topology()
		t.Goal.Number, t.Goal.Shards, t.Shards = goal, []uint16{left, right}, []uint16{left, right}
		l.SetTopology(&t)
		for range 200 {
			l.commit()
			l.talk(left, right)
			l.parcels = slices.DeleteFunc(l.parcels, func(p parcel) bool { return p.to == third || p.from == third })
			l.carry()
		}
		if p := l.progress(); p.Goal != goal || p.Left != 0 {
			l.Fatalf("the work does not end: %+v", p)
		}
	}
	shardOf := func(s *stage) *health.Shard { return describe(s.shards[third]).Shard }
	t.Run("its source", func(t *testing.T) {
		s := newStage(t)
		a := s.open()
		a.aim(1, left, right)
		a.work(func() bool { return shardOf(s).Empty() })
		removeThird(a.successor(), 1)
	})
	t.Run("its destination", func(t *testing.T) {
		s := newStage(t)
		a := s.open()
		a.aim(1, left, right)
		a.reach(1)
		a.aim(2, left, right, third)
		if a.work(func() bool { return shardOf(s).Moving }); shardOf(s).Empty() {
			t.Error("a shard that is being given ranges says that it is empty")
		}
		removeThird(a, 3)
	})
}

// A shard that is not empty is never removed.
func TestTheDestinationOfAMoveThatIsCalledOffIsEmptyAgain(t *testing.T) {
	for name, takeOver := range map[string]func(*leader) *leader{
		"by the same leader": func(a *leader) *leader { return a },
		"by a successor whose map is from before that shard": func(a *leader) *leader {
			b, old := a.successor(), layout.Topology()
			old.Goal.Number, old.Goal.Shards, old.Shards = 1, []uint16{left, right}, []uint16{left, right}
			b.SetTopology(&old)
			for range 20 {
				b.commit()
				b.talk(left, right)
				b.parcels = nil
			}
			return b
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			a := s.open()
			a.aim(1, left, right)
			a.reach(1)
			a.aim(2, left, right, third)
			a.work(func() bool { return describe(s.shards[third]).Shard.Moving })
			a = takeOver(a)
			a.aim(3, left, right)
			a.reach(3)
			if report := describe(s.shards[third]).Shard; !report.Empty() {
				t.Errorf("it reports %+v", report)
			}
		})
	}
}

// The source repeats its word until it is acknowledged, so copies of it come late.
func TestARepeatOfTheReleaseEndsNoView(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	s.open(in)
	carried := s.move(moveOf(1, in, left, right))
	s.toShard(right, numberer, &protocol.Orders{Audit: protocol.Marker{Number: 1}})
	s.toShard(right, numberer, &protocol.Orders{Audit: protocol.Marker{Number: 1}})
	if _, ready := s.view(right); !ready {
		t.Fatal("the audit has no view to begin with")
	}
	s.parcels = slices.DeleteFunc(carried, func(p parcel) bool { return p.to != right })
	s.carry()
	if _, ready := s.view(right); !ready {
		t.Error("an audit that began after the move has lost its view")
	}
}

func TestALastRoundOfSeveralChunksEndsWithItsLast(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	spent := coins{in, s.coinBeside(in), s.coinBeside(in), s.coinBeside(in)}
	a := s.open(spent...)
	m := moveOf(1, in, left, right)
	s.orderMove(right, m, protocol.Copying)
	s.orderMove(left, m, protocol.Copying)
	s.carry()
	// The first three fill a round, and the changes of the next three wait until that has been acknowledged.
	var outputs coins
	for _, inputs := range []*coins{new(spent[:3]), &outputs} {
		var made coins
		for _, h := range (*inputs)[:3] {
			for range protocol.MaxChunkHashes/3 + 1 {
				made = append(made, s.coinBeside(in))
			}
			a.submit(a.payment(coins{h}, made[len(made)-protocol.MaxChunkHashes/3-1:]))
		}
		s.settle(a)
		outputs = made
	}
	s.orderMove(left, m, protocol.Paused)
	lasts := 0
	for _, p := range s.carry() {
		if chunk, ok := p.message.(*protocol.Chunk); ok && chunk.Last {
			lasts++
		}
	}
	if s.expectStage(m, protocol.Done); lasts != 1 {
		t.Errorf("%d chunks said that they were the last", lasts)
	}
}
