package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// awaitWitnesses waits until payments could settle, which takes a leader and a follower that are both witnesses.
func (g *group) awaitWitnesses(limit time.Duration) {
	g.t.Helper()
	g.await(limit, "a leader and a follower that are witnesses", func() bool {
		witnesses := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return !n.host.Up() || !n.Sound() })
		return len(witnesses) >= 2 && slices.ContainsFunc(witnesses, (*node).leads)
	})
}

// No disk or memory is ever wrong. c is slow to save one checkpoint, so the leader's log begins after c's last.
// d and e return just as a and b are lost. They ask c for what a's log required, though c's own log follows on from what c has.
func TestTwoSitesThatReturnAsTheLeaderIsLostBecomeWitnesses(t *testing.T) {
	withDurableAnchors(t)
	for _, lives := range []time.Duration{50, 100, 200, 400, 800, 1600, 2400} {
		lives *= time.Millisecond
		t.Run(lives.String(), func(t *testing.T) {
			slow := false
			wrapFS = func(n *node, dir storage.FS) storage.FS {
				return slowSaves{dir, func() bool { return slow && n == n.group.c }}
			}
			defer func() { wrapFS = nil }()
			g := foundGroup(t, 1, smallLimits)
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			g.crash(g.d, g.e)
			g.Run(2 * time.Second)
			slow = true
			g.Run(pastTheLog)
			g.crash(g.b)
			g.loseLane(world.From(g.a.host.Node), protocol.Bulk) // a does not live to send its own checkpoint
			g.start(g.d, g.e)
			g.Run(lives)
			g.crash(g.a)
			slow = false
			g.awaitWitnesses(2 * time.Minute)
		})
	}
}

// Only a and b are ever faulty. While d and e are away, b's log is damaged and it asks c for a newer checkpoint.
func TestADamagedPeerCostsNobodyItsConfirmedCheckpoint(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, smallLimits)
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			g.crash(g.d, g.e)
			g.Run(pastTheLog)
			g.crash(g.a, g.b)
			segment := g.b.activeSegment()
			if g.b.host.Disk.Size(segment) < 2000 {
				segment = g.b.files(storage.SegmentSuffix)[len(g.b.files(storage.SegmentSuffix))-3]
			}
			g.b.host.Disk.Corrupt(segment, g.b.host.Disk.Size(segment)-1500)
			g.start(g.b)
			g.await(10*time.Second, "b to be mended", func() bool { return g.b.toy != nil })
			g.crash(g.b)
			g.start(g.d, g.e)
			g.awaitWitnesses(2 * time.Minute)
		})
	}
}

// b needs a newer checkpoint than c's, and nobody is left to confirm one. c's memory has just gone wrong.
func TestASaveThatIsOfferedUnconfirmedMakesNoWitness(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.await(10*time.Second, "enough records at the end of b's log, after c's last save", func() bool {
		return bytes.Count(g.b.host.Disk.Content(g.b.activeSegment()), []byte("KLG\x02")) >= 24 && g.c.self.Saved+24 < g.c.own().Applied && len(g.c.files("rolling")) == 1
	})
	g.crash(g.a, g.b)
	g.c.toy.skew++
	records := g.b.host.Disk.Content(g.b.activeSegment())
	for range 12 { // these are committed, and later than any checkpoint of c's
		records = records[:max(bytes.LastIndex(records, []byte("KLG\x02")), 0)]
	}
	g.b.host.Disk.Corrupt(g.b.activeSegment(), len(records)+1)
	g.start(g.b)
	g.await(10*time.Second, "b to copy c", func() bool { return g.b.toy != nil })
	g.require(!g.b.isRight(), "b should have needed the save that c holds")
	g.require(!g.RunUntil(5*time.Second, g.b.Replica.files.Witness), "one state counts as two")
}
