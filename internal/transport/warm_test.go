package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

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
