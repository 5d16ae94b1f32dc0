//go:build long || tooling

package transport

import (
	"net"
	"sync/atomic"
	"testing"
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

func TestAPeerThatReturnsIsNotSentWhatPiledUp(t *testing.T) {
	b := newTestbed(t)
	var back atomic.Bool
	from, to := b.start(shardA, farPath(false, func() error {
		if !back.Load() {
			return net.ErrClosed
		}
		return nil
	})), b.start(shardB)
	from.Send(shardB, numbered(protocol.KindRaftLog, 0, 100))
	time.Sleep(4 * keptBeforeDial)
	back.Store(true)
	from.Send(shardB, numbered(protocol.KindRaftLog, 1, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 1, 100))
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
			from.sender(route{shardB, kind.Lane()}).queue.push(standingBy, time.Now())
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
