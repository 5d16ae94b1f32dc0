package dispatch_test

import (
	"math"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Each test here fails without one rule of when a request is sent, repeated or given up.

// A bench is a dispatcher whose groups answer probes, if they are up, and nothing else.
type bench struct {
	*world.World
	host    *world.Host
	d       *dispatch.Dispatcher
	up      bool
	sent    map[protocol.Kind]int
	replies int
}

var swap = protocol.Swap{Ref: protocol.Ref{Expiry: math.MaxInt64}, Inputs: []protocol.Hash{{}}}

func newBench(t *testing.T) *bench {
	b := &bench{up: true, sent: map[protocol.Kind]int{}}
	b.World, b.host, b.d = start(t, 1)
	for _, node := range (protocol.Layout{Coordinators: 1, Shards: 1}).Nodes(protocol.Coordinator, protocol.Shard)[1:] {
		b.Add(node, nil) // never started
	}
	b.Filter = func(from, to protocol.Node, frame []byte) bool {
		if from == b.host.Node && !isTrial(frame) {
			b.sent[protocol.KindOf(frame)]++
		}
		if protocol.KindOf(frame) == protocol.KindProbe && b.up {
			b.hear(to, &protocol.Leading{Term: 1})
		}
		return to == b.host.Node
	}
	b.Run(time.Second)
	clear(b.sent)
	return b
}

// isTrial reports whether a frame has the kind of a request, and asks for nothing.
func isTrial(frame []byte) bool {
	m, _ := protocol.Decode(frame)
	_, is := protocol.TrialOf(m)
	return is
}

func (b *bench) hear(from protocol.Node, m protocol.Message) {
	b.Deliver(from, b.host.Node, protocol.Encode(m))
}

func (b *bench) submit() {
	b.host.Do(func() { b.d.Submit([]protocol.Swap{swap}, func(int, protocol.Answer) { b.replies++ }, nil) })
}

func (b *bench) lookUp() {
	b.hear(protocol.Node{Role: protocol.Shard}, &protocol.Leading{Term: 1})
	b.Run(timing.RoundTrip)
	b.host.Do(func() { b.d.Lookup(swap.Inputs, func(int, protocol.CoinState) { b.replies++ }) })
}

var requests = map[protocol.Kind]struct {
	role protocol.Role
	make func(*bench)
}{protocol.KindSubmit: {protocol.Coordinator, (*bench).submit}, protocol.KindLookup: {protocol.Shard, (*bench).lookUp}}

func TestARequestIsRepeatedEachSecondAndThenGivenUp(t *testing.T) {
	for kind, r := range requests {
		b := newBench(t)
		r.make(b)
		b.Run(timing.GiveUp - timing.RoundTrip)
		early := b.replies
		b.Run(3 * timing.RoundTrip)
		if b.sent[kind] != 3 || early != 0 || b.replies != 1 || b.sent[protocol.KindPlacementAsk] == 0 {
			t.Errorf("to a %s: sent %v, and %d replies came early and %d in all", r.role, b.sent, early, b.replies)
		}
	}
}

func TestANewLeaderIsSentTheRequestsAtOnce(t *testing.T) {
	for kind, r := range requests {
		b := newBench(t)
		r.make(b)
		b.hear(protocol.Node{Role: r.role, Site: 1}, &protocol.Leading{Site: 1, Term: 2})
		if b.Run(2 * timing.RoundTrip); b.sent[kind] != 2 {
			t.Errorf("to a %s: sent %v", r.role, b.sent)
		}
	}
}

func TestAPaymentInTheLeadersQueueIsNeitherRepeatedNorGivenUp(t *testing.T) {
	b := newBench(t)
	b.submit()
	for range 2 * timing.GiveUp / timing.Tick {
		b.hear(protocol.Node{Role: protocol.Coordinator}, &protocol.Answers{Backlog: time.Minute})
		b.Run(timing.Tick)
	}
	if b.sent[protocol.KindSubmit] != 1 || b.replies > 0 {
		t.Errorf("sent %v, and gave %d replies", b.sent, b.replies)
	}
}

func TestAPaymentIsNotRepeatedWhileItsWaitIsTheUsualOne(t *testing.T) {
	const usual = 3 * timing.Failover / 2
	b := newBench(t)
	var tags []protocol.Tag
	for i := range 10 * time.Second / timing.Tick {
		if i == 5*time.Second/timing.Tick {
			clear(b.sent)
		}
		next := swap
		next.Tag[4] = byte(i)
		b.host.Do(func() { b.d.Submit([]protocol.Swap{next}, func(int, protocol.Answer) {}, nil) })
		if tags = append(tags, next.Tag); len(tags) > int(usual/timing.Tick) {
			b.hear(protocol.Node{Role: protocol.Coordinator}, &protocol.Answers{Replies: []protocol.Reply{{Tag: tags[0], Answer: protocol.Confirmed}}})
			tags = tags[1:]
		}
		b.Run(timing.Tick)
	}
	if got := b.sent[protocol.KindSubmit]; got > int(5*time.Second/timing.Tick)+1 {
		t.Errorf("100 payments took %d frames", got)
	}
}

func TestAGroupThatIsOutOfReachHasItsPaymentsRefusedAndItsQuestionsKept(t *testing.T) {
	b, asked := newBench(t), false
	b.up = false
	b.submit()
	b.host.Do(func() { b.d.Ask([]protocol.Ref{swap.Ref}, func(int, protocol.Answer) { asked = true }) })
	b.Run(timing.Failover)
	if early := b.d.EarlyRefusal(&swap); b.replies != 1 || asked || early != protocol.Unavailable {
		t.Errorf("%d replies to the payment; the question answered: %t; the next payment gets %v", b.replies, asked, early)
	}
}

func TestAStalledShardsPaymentsAreRefusedOnlyWhileTheWordIsFresh(t *testing.T) {
	b := newBench(t)
	b.hear(protocol.Node{Role: protocol.Coordinator}, &protocol.Answers{Stalled: []uint16{0}})
	b.Run(timing.RoundTrip)
	fresh := b.d.EarlyRefusal(&swap)
	b.Run(2 * timing.RoundTrip)
	if stale := b.d.EarlyRefusal(&swap); fresh != protocol.ShardStalled || stale != 0 {
		t.Errorf("a payment gets %v, and later %v", fresh, stale)
	}
}

func TestAnIdleValidatorFindsTheLeaders(t *testing.T) {
	if b := newBench(t); !b.d.Ready() {
		t.Error("it is not ready")
	}
}

// One call has a payment for each of two coordinators. The first reports a backlog, and the second has lost its payment.
func TestOneCoordinatorsBacklogStopsNoTimerOfAnother(t *testing.T) {
	w, host, d := start(t, 2)
	for _, node := range (protocol.Layout{Coordinators: 2}).Nodes(protocol.Coordinator)[1:] {
		w.Add(node, nil) // never started
	}
	var sent, replies [2]int
	w.Filter = func(_, to protocol.Node, frame []byte) bool {
		switch protocol.KindOf(frame) {
		case protocol.KindSubmit:
			if !isTrial(frame) {
				sent[to.Group]++
			}
		case protocol.KindProbe:
			w.Deliver(to, host.Node, protocol.Encode(&protocol.Leading{Term: 1}))
		}
		return to == host.Node
	}
	w.Run(time.Second)
	second := swap
	second.Tag[0] = 1 << 7
	host.Do(func() { d.Submit([]protocol.Swap{swap, second}, func(i int, _ protocol.Answer) { replies[i]++ }, nil) })
	for range (timing.GiveUp + 2*timing.RoundTrip) / timing.Tick {
		w.Deliver(protocol.Node{Role: protocol.Coordinator}, host.Node, protocol.Encode(&protocol.Answers{Backlog: time.Minute}))
		w.Run(timing.Tick)
	}
	if sent != [2]int{1, 3} || replies != [2]int{0, 1} {
		t.Errorf("the two payments were sent %v times, and had %v replies", sent, replies)
	}
}

func TestALeaderThatAnswersOnlyProbesIsBlamed(t *testing.T) {
	b, blamed := newBench(t), false
	b.Filter = func(_, to protocol.Node, frame []byte) bool {
		m, _ := protocol.Decode(frame)
		if probe, ok := m.(*protocol.Probe); ok {
			blamed = blamed || probe.Blames
			b.hear(to, &protocol.Leading{Term: 1, Prompt: true})
		}
		return to == b.host.Node
	}
	b.submit()
	if b.Run(timing.GiveUp); !blamed {
		t.Error("it was not")
	}
}
