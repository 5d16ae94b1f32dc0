package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyABusyFollowerPadsItsLinksAndOnlyOnce(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		const room, entries = 20_000, 100
		var byLeader, byFollower atomic.Int64
		far := func(written *atomic.Int64) func(*Transport) {
			return func(t *Transport) {
				countWrites(t, written)
				t.gauge = func(net.Conn) reading { return reading{roomBytes: room, roundTrip: longPath} }
			}
		}
		b := newTestbed(t)
		leader, follower := b.start(shardA, far(&byLeader), dialsAhead(shardB)), b.start(shardB, far(&byFollower), dialsAhead(shardA))
		time.Sleep(10 * time.Second)
		// lead sends a second's entries, and returns how much the follower wrote meanwhile.
		lead := func(entryBytes int) int {
			byLeader.Store(0)
			byFollower.Store(0)
			for i := range entries {
				leader.Send(shardB, numbered(protocol.KindRaftLog, i, entryBytes))
				follower.expect(shardA, numbered(protocol.KindRaftLog, i, entryBytes))
				time.Sleep(time.Second / entries)
			}
			if extra := int(byLeader.Load()) - entries*entryBytes; extra >= room {
				t.Errorf("the leader wrote %d bytes besides its entries", extra)
			}
			return int(byFollower.Load())
		}
		if wrote := lead(1000); wrote != 0 {
			t.Errorf("a quiet follower wrote %d bytes", wrote)
		}
		slow := lead(2000)
		if most := entries*2000/trafficPerPadding + warmStripes*room; slow == 0 || slow > most {
			t.Errorf("it padded with %d bytes, and may have up to %d", slow, most)
		}
		if writes := (slow + lead(20_000)) / room; writes != warmStripes*warmRounds {
			t.Errorf("it filled %d windows in all, want %d", writes, warmStripes*warmRounds)
		}
		if wrote := lead(20_000); wrote != 0 {
			t.Errorf("it wrote %d bytes once its links were warm", wrote)
		}
		follower.Send(shardA, numbered(protocol.KindRaftLog, 1, 5*room))
		leader.expect(shardB, numbered(protocol.KindRaftLog, 1, 5*room)) // and no padding before it
	})
}

// Bug 2420. Each node earns padding from the other's entries, and sees a queue with its own.
func TestABusyNodePadsNothingWhileItsLinkIsFull(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		const room, entries, entryBytes = 20_000, 100, 5000
		var written, queue atomic.Int64
		b := newTestbed(t)
		node, peer := b.start(shardA, func(t *Transport) {
			countWrites(t, &written)
			t.gauge = func(net.Conn) reading {
				return reading{roomBytes: room, roundTrip: longPath + time.Duration(queue.Load()), leastTrip: longPath}
			}
		}, dialsAhead(shardB)), b.start(shardB)
		time.Sleep(10*time.Second + time.Second/entries/2) // padding gives way to an entry that leaves at the same instant
		// padded returns how many windows the node fills with padding in a busy time.
		padded := func(queued, lasts time.Duration) int {
			queue.Store(int64(queued))
			written.Store(0)
			count := int(entries * lasts / time.Second)
			for i := range count {
				entry := numbered(protocol.KindRaftLog, i, entryBytes)
				node.Send(shardB, entry)
				peer.expect(shardA, entry)
				peer.Send(shardA, entry)
				node.expect(shardB, entry)
				time.Sleep(time.Second / entries)
			}
			return (int(written.Load()) - count*entryBytes) / room
		}
		if windows := padded(timing.Tick, 2*time.Second); windows > 0 {
			t.Errorf("it filled %d windows into a queue", windows)
		}
		if windows := padded(0, timing.Failover/2); windows > 0 {
			t.Errorf("it filled %d windows in a lull", windows)
		}
		if windows := padded(0, 4*time.Second); windows != warmStripes*warmRounds {
			t.Errorf("it filled %d windows once its link had room, want %d", windows, warmStripes*warmRounds)
		}
	})
}

type countedConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countedConn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

func countWrites(t *Transport, written *atomic.Int64) {
	dial := t.dial
	t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := dial(ctx, network, address)
		return countedConn{c, written}, err
	}
}

func TestOnlyABacklogThatOutlastsADialGetsMoreStripes(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		const trip = 60 * time.Millisecond
		var full atomic.Bool
		b := newTestbed(t)
		from, to := b.start(shardA, func(t *Transport) {
			t.gauge = func(net.Conn) reading {
				r := reading{roomBytes: maxPieceBytes, unackBytes: maxPieceBytes, awaitingAck: true, roundTrip: trip, leastTrip: trip}
				if full.Load() {
					r.roomBytes = 4 * minWriteBytes // too little of that window to be worth a write
				}
				return r
			}
		}), b.start(shardB)
		stripesAfter := func(fullFor time.Duration) int {
			full.Store(true)
			from.Send(shardB, numbered(protocol.KindRaftLog, 1, 4*bytesPerNewStripe))
			time.Sleep(fullFor)
			full.Store(false)
			to.expect(shardA, numbered(protocol.KindRaftLog, 1, 4*bytesPerNewStripe))
			time.Sleep(trip)
			return from.connections()
		}
		for range 3 {
			if n := stripesAfter(3 * trip / 2); n != 1 {
				t.Fatalf("short backlogs got %d stripes", n)
			}
		}
		if n := stripesAfter(3 * trip); n < 4 {
			t.Errorf("a long backlog got %d stripes", n)
		}
	})
}
