package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyLossesBehindAQueueSetACeiling(t *testing.T) {
	const least = 60 * time.Millisecond
	for _, c := range []struct {
		name   string
		queue  time.Duration
		resent int32
		falls  bool
	}{
		{"a full link", 80 * time.Millisecond, 100, true},
		{"a lossy machine", 0, 100, false},
		{"a lossy path that has become long", 300 * time.Millisecond, 5, false},
	} {
		var ceiling ceiling
		r := reading{roundTrip: least + c.queue, leastTrip: least, unackBytes: 300 << 10, packets: packets{400, c.resent}}
		ceiling.note(r, packets{})
		r.leastTrip = r.roundTrip // as for a stripe that was opened behind the queue
		if queued := ceiling.note(r, packets{}); queued != (c.queue > 0) {
			t.Errorf("%s: a new stripe has queued = %t", c.name, queued)
		}
		if ceiling.judge(); (ceiling.bytes.Load() == 400<<10) != c.falls {
			t.Errorf("%s: the ceiling is %d bytes", c.name, ceiling.bytes.Load())
		}
		for range 12 {
			ceiling.judge()
		}
		if bytes := ceiling.bytes.Load(); bytes != 0 {
			t.Errorf("%s: a ceiling of %d bytes outlasts the queue", c.name, bytes)
		}
	}
}

func TestALinkThatOverflowsAQueueWaitsAndOpensNoStripes(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newTestbed(t)
		var full atomic.Bool
		var count atomic.Int32
		from, to := b.start(shardA, func(t *Transport) {
			t.gauge = func(net.Conn) reading {
				if !full.Load() {
					return reading{roomBytes: maxPieceBytes}
				}
				n := count.Add(1)
				return reading{roomBytes: maxPieceBytes, awaitingAck: true, unackBytes: 1 << 20, roundTrip: time.Second, packets: packets{100 * n, 50 * n}}
			}
		}), b.start(shardB)
		first, second := numbered(protocol.KindRaftLog, 0, 100), numbered(protocol.KindRaftLog, 1, 1<<20)
		full.Store(true)
		from.Send(shardB, first)
		to.expect(shardA, first)
		time.Sleep(restingInterval + watchInterval)
		stripes := from.connections()
		from.Send(shardB, second)
		if time.Sleep(time.Second); len(to.received) > 0 || from.connections() != stripes {
			t.Errorf("%d frames passed, and %d stripes became %d", len(to.received), stripes, from.connections())
		}
		full.Store(false)
		to.expect(shardA, second)
	})
}
