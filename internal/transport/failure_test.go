package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAPeerThatRestartsIsDialledUnasked(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, dialsAhead(shardB)), b.start(shardB)
	from.awaitLink(shardB, protocol.Ordered, true)
	to.Close()
	from.awaitLink(shardB, protocol.Ordered, false)

	b.listeners[shardB] = must(net.Listen("tcp", b.listeners[shardB].Addr().String()))
	to = b.start(shardB)
	from.awaitLink(shardB, protocol.Ordered, true)
	from.Send(shardB, numbered(protocol.KindRaftLog, 1, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 1, 100))
}

func TestAFailoverWaitsForNoHandshake(t *testing.T) {
	b := newTestbed(t)
	var dials atomic.Int32
	onlyOneDial := func(t *Transport) {
		dial := t.dial
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return nil, net.ErrClosed
			}
			return dial(ctx, network, address)
		}
	}
	from, to := b.start(coordinatorA, dialsAhead(shardB), onlyOneDial), b.start(shardB)
	from.awaitLink(shardB, protocol.Urgent, true)
	if dials.Load() != 1 {
		t.Fatalf("an idle peer cost %d connections, want 1", dials.Load())
	}
	from.Send(shardB, numbered(protocol.KindOrders, 1, 1000))
	to.expect(coordinatorA, numbered(protocol.KindOrders, 1, 1000))
}

func TestAFarPeersLooseLaneIsKeptOpen(t *testing.T) {
	b := newTestbed(t)
	longPaths := func(t *Transport) {
		t.gauge = func(net.Conn) func() int { return func() int { return maxPieceBytes } }
	}
	from, to := b.start(coordinatorA, dialsAhead(shardB), longPaths), b.start(shardB)
	from.awaitLink(shardB, protocol.Loose, true)
	looseEnd := func() *receiver {
		to.mu.RLock()
		defer to.mu.RUnlock()
		return to.receivers[route{coordinatorA, protocol.Loose}]
	}

	broken := looseEnd()
	broken.close()
	for deadline := time.Now().Add(10 * time.Second); looseEnd() == broken; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the link was not opened again")
		}
	}
}

func TestAStuckLaneIsBoundedAndHoldsUpNoOther(t *testing.T) {
	kinds := []protocol.Kind{protocol.KindRaftUrgent, protocol.KindRaftLog, protocol.KindRelay, protocol.KindRaftBulk}
	for _, stuck := range kinds {
		b := newTestbed(t)
		from := b.start(shardA)
		to := b.start(shardB, func(t *Transport) {
			deliver := t.config.Deliver
			t.config.Deliver = func(from protocol.Node, frame []byte) {
				if protocol.KindOf(frame) == stuck {
					<-t.ctx.Done()
				} else {
					deliver(from, frame)
				}
			}
		})
		for _, kind := range kinds {
			from.sender(route{shardB, kind.Lane()}).stand()
			from.awaitLink(shardB, kind.Lane(), true)
		}
		for frame, n := numbered(stuck, 0, 512<<10), 0; n < 256; n++ {
			from.Send(shardB, frame)
		}
		from.expectLog("its lane is full")
		for _, kind := range kinds {
			if kind != stuck {
				from.Send(shardB, numbered(kind, 1, 100))
				to.expect(shardA, numbered(kind, 1, 100))
			}
		}
	}
}

func TestFramesGoStaleOnlyWhileThereIsNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue()
		q.push([]byte("stale"), 1000)
		time.Sleep(staleAfter + 1)
		q.push([]byte("fresh"), 1000)
		time.Sleep(staleAfter)
		q.setDraining(true)
		time.Sleep(time.Hour)
		q.push([]byte("later"), 1000)
		if frames := q.take(nil); len(frames) != 2 || string(frames[0]) != "fresh" {
			t.Errorf("took %q, want the fresh frame and the later one", frames)
		}
		if q.push([]byte("x"), 2*(5+frameCostBytes)) {
			t.Error("frames that are being written do not count towards the bound")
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
				r.put(piece{1 + sequence, 0, body})
				read.Add(1)
			}
		})
		synctest.Wait()
		if delivered.Load() != 0 || read.Load() != pieces/2 {
			t.Fatalf("behind a gap %d pieces were read and %d delivered, want %d and 0", read.Load(), delivered.Load(), pieces/2)
		}
		r.put(piece{0, 0, body})
		ahead.Wait()
		if delivered.Load() != pieces+1 {
			t.Errorf("%d frames were delivered, want %d", delivered.Load(), pieces+1)
		}
	})
}
