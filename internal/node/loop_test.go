package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

type panicking struct{ env.Process }

func (panicking) Step() time.Duration { panic("a broken invariant") }

func TestAPanicOnTheLoopIsTheNodesError(t *testing.T) {
	var failure error
	l := newLoop(slog.New(slog.DiscardHandler), func(err error) { failure = err })
	go l.run(t.Context(), panicking{})
	if <-l.ended; failure == nil || !strings.Contains(failure.Error(), "a broken invariant") || !strings.Contains(failure.Error(), "loop_test.go") {
		t.Errorf("when the loop had ended, the node's error was %v", failure)
	}
}

// laborious takes a millisecond over each frame, and notes which were new work.
type laborious struct {
	env.Process
	took chan bool
}

func (laborious) Step() time.Duration { return env.Never }

func (p laborious) Receive(_ protocol.Node, frame []byte) error {
	time.Sleep(time.Millisecond)
	p.took <- env.LineOf(frame) == env.NewWorkLine
	return nil
}

func TestABurstOfNewWorkGetsAThirdOfABusyLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := newLoop(slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }), laborious{took: make(chan bool, 200)}
		for _, kind := range []protocol.Kind{protocol.KindSubmit, protocol.KindRaftLog} {
			for range 100 {
				l.deliver(protocol.Node{}, []byte{byte(kind)})
			}
		}
		go l.run(t.Context(), p)
		newWork := 0
		for range 90 {
			if <-p.took {
				newWork++
			}
		}
		if newWork < 25 || newWork > 31 {
			t.Errorf("%d of the first 90 frames were new work", newWork)
		}
		for range 110 { // and it has all the time once nothing else waits
			<-p.took
		}
	})
}

// patient takes a millisecond over each frame, and notes when it took a heartbeat.
type patient struct {
	laborious
	heard chan time.Time
}

func (p patient) Receive(_ protocol.Node, frame []byte) error {
	if protocol.KindOf(frame) == protocol.KindRaftUrgent {
		p.heard <- time.Now()
	}
	time.Sleep(time.Millisecond)
	return nil
}

func TestAHeartbeatWaitsBehindNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := newLoop(slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }), patient{heard: make(chan time.Time, 1)}
		for range 500 {
			l.deliver(protocol.Node{}, []byte{byte(protocol.KindSubmit)})
			l.deliver(protocol.Node{}, []byte{byte(protocol.KindVotes)})
		}
		go l.run(t.Context(), p)
		time.Sleep(100 * time.Millisecond)
		sent := time.Now()
		l.deliver(protocol.Node{}, []byte{byte(protocol.KindRaftUrgent)})
		if waited := (<-p.heard).Sub(sent); waited > 10*time.Millisecond {
			t.Errorf("it waited %v", waited)
		}
		time.Sleep(time.Second) // for the rest
	})
}

func TestWorkThatFinishesPaymentsWaitsBehindNoQuestions(t *testing.T) {
	for _, finishing := range []protocol.Kind{protocol.KindTestimony, protocol.KindVotes, protocol.KindOrders} {
		synctest.Test(t, func(t *testing.T) {
			l, p := newLoop(slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }), laborious{took: make(chan bool, 201)}
			for range 100 {
				l.deliver(protocol.Node{}, []byte{byte(protocol.KindAsk)})
				l.deliver(protocol.Node{}, []byte{byte(protocol.KindLookup)})
			}
			if l.deliver(protocol.Node{}, []byte{byte(finishing)}); l.Crowded() != 0 {
				t.Error("questions count as payments that wait")
			}
			go l.run(t.Context(), p)
			if first, second := <-p.took, <-p.took; first == second {
				t.Errorf("a frame of kind %d was not one of the first two", finishing)
			}
			time.Sleep(time.Second) // for the rest
		})
	}
}

type idle struct{ env.Process }

func (idle) Step() time.Duration                 { return env.Never }
func (idle) Receive(protocol.Node, []byte) error { panic("it was taken") }

func TestWhatChangesWhileItWaitsForTheLoopStopsTheNode(t *testing.T) {
	for name, post := range map[string]func(*loop, []byte){
		"a frame":    func(l *loop, b []byte) { l.deliver(protocol.Node{}, b) },
		"a question": func(l *loop, b []byte) { doWith(l, b, func() { panic("it was asked") }) },
	} {
		var failure error
		l, waiting := newLoop(slog.New(slog.DiscardHandler), func(err error) { failure = err }), []byte{byte(protocol.KindAnswers), 0}
		post(l, waiting)
		waiting[1] ^= 1
		if l.run(t.Context(), idle{}); !strings.Contains(failure.Error(), guard.ErrChanged.Error()) {
			t.Errorf("with %s, the node's error was %.40v", name, failure)
		}
	}
}

type reporting struct {
	role
	shard *health.Shard
}

func (r reporting) report() health.Report { return health.Report{Shard: r.shard} }

// testNode returns shard-1-a, with a copy of the map that has it, and a next version that does not.
func testNode(state *health.Shard) (_ *node, without *clustermap.Map) {
	self := protocol.Node{Role: protocol.Shard, Group: 1}
	n := &node{
		Options:    Options{Cluster: new(cluster.Cluster), Self: self, Log: slog.New(slog.DiscardHandler)},
		credential: new(pki.Credential), mapChanged: make(chan struct{}, 1), unsaved: make(chan struct{}, 1),
	}
	n.Cluster.Adopt(clustermap.New(protocol.Layout{Shards: 2}, map[protocol.Node]clustermap.Endpoint{self: {Host: "host"}}).Next())
	n.role.Store(new(role(reporting{shard: state})))
	without = n.Cluster.Map().Next()
	delete(without.Nodes, self)
	return n, without
}

func TestTrap36AShardThatOwnsARangeTakesNoMapThatRemovesIt(t *testing.T) {
	for state, stays := range map[*health.Shard]bool{nil: true, {Ranges: 1}: true, {Coins: 1}: true, {}: false} {
		n, without := testNode(state)
		n.adopt(without)
		if _, wanted := n.endpoint(); wanted != stays {
			t.Errorf("with the state %+v, it should stay: %t", state, stays)
		}
	}
}

func TestANodeWhoseDiskHangsAdoptsEachVersion(t *testing.T) {
	n, _ := testNode(nil)
	n.saving.Lock() // as a write that never returns would
	go n.keepMap(t.Context(), func() {})
	adopted := make(chan uint64)
	go func() {
		for range 3 {
			n.adopt(n.Cluster.Map().Next())
		}
		adopted <- n.Cluster.Map().Version
	}()
	select {
	case version := <-adopted:
		if version != 4 {
			t.Errorf("it has version %d", version)
		}
	case <-time.After(10 * time.Second):
		t.Error("it waits for its disk")
	}
}

// A reading process says what it was called for. It reads only Submits ahead.
type reading struct {
	idle
	calls chan string
}

func (r reading) Receive(protocol.Node, []byte) error { r.calls <- "receive"; return nil }

func (r reading) Read(_ protocol.Node, frame []byte) func() error {
	if protocol.KindOf(frame) != protocol.KindSubmit {
		return nil
	}
	r.calls <- "read"
	return func() error { r.calls <- "finish"; return nil }
}

func TestAFrameIsReadWhileTheLoopIsBusyAndFinishedOnTheLoop(t *testing.T) {
	l, p := newLoop(slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }), reading{calls: make(chan string, 4)}
	go l.run(t.Context(), p)
	expect := func(want string) {
		if got := <-p.calls; got != want {
			t.Fatalf("the call was %s, want %s", got, want)
		}
	}
	free := make(chan struct{})
	l.do(func() { p.calls <- "busy"; <-free })
	expect("busy")
	l.deliver(protocol.Node{}, []byte{byte(protocol.KindSubmit)})
	expect("read")
	beyond := make([]byte, maxReadAheadBytes)
	beyond[0] = byte(protocol.KindSubmit)
	l.deliver(protocol.Node{}, beyond)
	close(free)
	expect("finish")
	expect("receive")
	l.deliver(protocol.Node{}, []byte{byte(protocol.KindVotes)})
	expect("receive")
}
