package transport

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAFailoverWaitsForNoHandshake(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newTestbed(t)
		var noDials atomic.Bool
		adjust := func(t *Transport) {
			t.idleAfter = time.Second
			dial := t.dial
			t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if noDials.Load() {
					return nil, net.ErrClosed
				}
				return dial(ctx, network, address)
			}
		}
		from, leader, follower := b.start(coordinatorA, adjust), b.start(shardA, adjust), b.start(shardB, adjust)
		pay := func() {
			from.Send(shardA, numbered(protocol.KindOrders, 1, 1000))
			leader.expect(coordinatorA, numbered(protocol.KindOrders, 1, 1000))
		}
		eventually(t, "the follower stood by", func() bool { pay(); return follower.connections() == 1 })

		follower.mu.RLock()
		broken := follower.receivers[route{coordinatorA, protocol.Loose}]
		follower.mu.RUnlock()
		broken.close()
		eventually(t, "a broken link was opened again", func() bool {
			pay()
			follower.mu.RLock()
			defer follower.mu.RUnlock()
			return follower.receivers[route{coordinatorA, protocol.Loose}] != broken
		})

		noDials.Store(true)
		for start := time.Now(); time.Since(start) < 5*from.idleAfter/2; time.Sleep(10 * time.Millisecond) {
			pay()
		}
		follower.Send(coordinatorA, numbered(protocol.KindLeading, 2, 10))
		from.expect(shardB, numbered(protocol.KindLeading, 2, 10))
		from.Send(shardB, numbered(protocol.KindOrders, 3, 1000))
		follower.expect(coordinatorA, numbered(protocol.KindOrders, 3, 1000))
		if n := follower.connections(); n != 1 {
			t.Errorf("standing by cost %d connections, want 1", n)
		}
		eventually(t, "idle nodes had no connections", func() bool { return from.connections()+leader.connections()+follower.connections() == 0 })
	})
}

func TestTheStripesThatStandByFollowTheTraffic(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newTestbed(t)
		adjust := func(t *Transport) {
			t.gauge = func(net.Conn) reading { return reading{roomBytes: maxPieceBytes, roundTrip: longPath} }
			t.idleAfter = 1200 * time.Millisecond
		}
		from, leader := b.start(coordinatorA, adjust), b.start(shardA, adjust)
		shardFollower, coordinatorFollower := b.start(shardB, adjust), b.start(coordinatorA.At(1), adjust)
		standBy := func(frameBytes, stripes int) func() bool {
			return func() bool {
				from.Send(shardA, numbered(protocol.KindOrders, 1, frameBytes))
				leader.expect(coordinatorA, numbered(protocol.KindOrders, 1, frameBytes))
				time.Sleep(10 * time.Millisecond)
				return shardFollower.connections() == stripes && coordinatorFollower.connections() == stripes
			}
		}
		eventually(t, "a trickle had one stripe ready at each follower", standBy(100, 1))
		eventually(t, "a flood had all of them ready", standBy(50_000, lanes[protocol.Loose].readyStripes))
		eventually(t, "a trickle had one again", standBy(100, 1))
	})
}

// A stallable connection can be made to keep what is written to it, as if its packets were lost.
type stallable struct {
	net.Conn
	stalled atomic.Bool
	wroteAt atomic.Pointer[time.Time]
}

func (c *stallable) Write(b []byte) (int, error) {
	if c.wroteAt.Store(new(time.Now())); c.stalled.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// stall stalls the first connection of a link to shardB, and returns the link.
func (p *peer) stall(lane protocol.Lane) (*link, *stallable) {
	l := p.sender(route{shardB, lane}).link.Load()
	c := l.openStripes()[0].socket.Conn.(*stallable)
	c.stalled.Store(true)
	return l, c
}

// farPath makes connections stallable. They are stuck while stalled, if tellsStuck is set.
func farPath(tellsStuck bool, dialled func() error) func(*Transport) {
	return func(t *Transport) {
		dial := t.dial
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if err := dialled(); err != nil {
				return nil, err
			}
			c, err := dial(ctx, network, address)
			return &stallable{Conn: c}, err
		}
		t.gauge = func(c net.Conn) reading {
			stuck := tellsStuck && c.(*stallable).stalled.Load()
			return reading{roomBytes: maxPieceBytes, unackBytes: 1, roundTrip: longPath, stuck: stuck}
		}
	}
}

func TestAStuckLinkIsReplacedOnlyByOneThatWorksSooner(t *testing.T) {
	b := newTestbed(t)
	var cut atomic.Bool
	var failedDials atomic.Int32
	from, to := b.start(shardA, farPath(true, func() error {
		if cut.Load() {
			failedDials.Add(1)
			return net.ErrClosed
		}
		return nil
	})), b.start(shardB)
	from.Send(shardB, numbered(protocol.KindRaftLog, 0, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 0, 100))

	cut.Store(true)
	old, c := from.stall(protocol.Ordered)
	eventually(t, "a replacement was dialled again and again", func() bool { return failedDials.Load() > 3 })
	c.stalled.Store(false)
	cut.Store(false)
	time.Sleep(3 * watchInterval)
	if old.ctx.Err() != nil {
		t.Fatalf("a link that came unstuck by itself ended: %v", context.Cause(old.ctx))
	}

	from.stall(protocol.Ordered)
	eventually(t, "the link was replaced", func() bool { return context.Cause(old.ctx) == errStuck && old.link.Load() != old })
	from.Send(shardB, numbered(protocol.KindRaftLog, 1, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 1, 100))
}

func TestUrgentFramesPassALostPacketOnceEachAndInOrder(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, dialsAhead(shardB), farPath(false, func() error { return nil })), b.start(shardB)
	from.awaitLink(shardB, protocol.Urgent, true)
	l := from.sender(route{shardB, protocol.Urgent}).link.Load()
	eventually(t, "the link had two stripes", func() bool { return len(l.openStripes()) == 2 })
	const frames = 20
	for n := range frames + 1 {
		if n == frames/2 {
			from.stall(protocol.Urgent)
		}
		from.Send(shardB, numbered(protocol.KindRaftUrgent, n, 10))
		eventually(t, "the frame was taken", func() bool { return l.queue.waitingBytes() == 0 })
	}
	for n := range frames {
		to.expect(shardA, numbered(protocol.KindRaftUrgent, n, 10))
	}
}

func TestAQueueIsBoundedInTimeAndInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(2*(5+frameCostBytes), time.Second)
		q.push([]byte("stale"), time.Now())
		time.Sleep(time.Second / 2)
		q.push([]byte("fresh"), time.Now())
		if q.push([]byte("x"), time.Now()) {
			t.Error("a full queue took a frame")
		}
		time.Sleep(time.Second/2 + 1)
		q.push([]byte("later"), time.Now())
		if frames := q.take(nil); len(frames) != 2 || string(frames[0].frame) != "fresh" {
			t.Errorf("took %v, want the fresh frame and the later one", frames)
		}
	})
}

func TestEarlyPiecesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 2 * maxEarlyBytes / maxPieceBytes
		body := numbered(protocol.KindRaftLog, 0, maxPieceBytes)
		var delivered, read atomic.Int32
		r := newReceiver(0, shardB, shardA, func(protocol.Node, []byte) { delivered.Add(1) })
		var ahead sync.WaitGroup
		ahead.Go(func() {
			for sequence := range uint64(pieces) {
				r.put(piece{sequence: 1 + sequence, body: body, sum: sumOf(body)})
				read.Add(1)
			}
		})
		synctest.Wait()
		if delivered.Load() != 0 || read.Load() != pieces/2 {
			t.Fatalf("behind a gap %d pieces were read and %d delivered, want %d and 0", read.Load(), delivered.Load(), pieces/2)
		}
		r.put(piece{body: body, sum: sumOf(body)})
		ahead.Wait()
		if delivered.Load() != pieces+1 {
			t.Errorf("%d frames were delivered, want %d", delivered.Load(), pieces+1)
		}
	})
}

func TestAPeerThatHangsUpIsDialledSlowlyWhileNoFrameWaits(t *testing.T) {
	b := newTestbed(t)
	go func() {
		for {
			c, err := b.listeners[shardB].Accept()
			if err != nil {
				return
			}
			c.Close()
		}
	}()
	var dials atomic.Int64
	start := time.Now()
	b.start(shardA, dialsAhead(shardB), farPath(false, func() error { dials.Add(1); return nil }))
	time.Sleep(slowDialInterval)
	const standingLinks = 2
	if n := dials.Load(); n > standingLinks*int64(1+time.Since(start)/(slowDialInterval/2)) {
		t.Errorf("it was dialled %d times in %v", n, time.Since(start))
	}
}

func TestPaymentsThatAreLostWithALinkAreSentAgainAtOnce(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(validatorA, farPath(false, func() error { return nil })), b.start(coordinatorA)
	frame := func(n int) []byte { return numbered(protocol.KindSubmit, n, 100) }
	from.Send(coordinatorA, frame(0))
	to.expect(validatorA, frame(0))
	time.Sleep(2 * keptBeforeDial) // so that one is too old to be repeated

	// On a busy machine the next can be too old as well, by the time that its link has broken.
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		from.awaitLink(coordinatorA, protocol.Loose, true)
		l := from.sender(route{coordinatorA, protocol.Loose}).link.Load()
		for _, s := range l.openStripes() {
			s.socket.Conn.(*stallable).stalled.Store(true)
		}
		from.Send(coordinatorA, frame(1))
		eventually(t, "the frame was taken", func() bool { return l.queue.waitingBytes() == 0 })
		l.end(net.ErrClosed)
		eventually(t, "the link was gone", func() bool { return l.link.Load() != l })
		from.Send(coordinatorA, frame(2))
		select {
		case got := <-to.received:
			if bytes.Equal(got.frame, frame(1)) {
				return
			} else if !bytes.Equal(got.frame, frame(2)) {
				t.Fatal("an old frame was sent again")
			}
		case <-time.After(patience / 4): // both were too old when the dial began
		}
		time.Sleep(2 * keptBeforeDial)
	}
	t.Fatal("the lost frame was never sent again")
}
