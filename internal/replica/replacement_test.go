package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Two faulty sites: the leader a has lost its links to d and e, and c's disk takes three seconds over a write.
// So a commits, but slowly. If d and e were running all along, they and b evict it within a second.
// They must do so too if they have restarted, and so have to be proven before they may complain.
func TestRestartedReplicasReplaceASlowLeaderThatTheyCannotHear(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			a := world.From(g.a.host.Node)
			g.Cut(a.Towards(g.d.host.Node.Site).BothWays())
			g.Cut(a.Towards(g.e.host.Node.Site).BothWays())
			if restart {
				g.restart(g.d, g.e)
			}
			g.Run(time.Second)
			g.c.host.Disk.SyncTime = 3 * time.Second
			g.await(5*time.Second, "another to lead", g.ledWithout(g.a))
		})
	}
}

// Two faulty sites: e is dead, and the leader a has lost its link to d and sends everything three seconds late. If d
// was running all along, b, c and d evict a. If d has restarted, it must be proven first, though it does not hear a.
func TestARestartedReplicaHelpsToEvictALateLeaderThatItCannotHear(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			a := world.From(g.a.host.Node)
			g.crash(g.e)
			g.Cut(a.Towards(g.d.host.Node.Site).BothWays())
			if restart {
				g.restart(g.d)
			}
			for range 30 { // a queue grows, so a is never silent
				g.Delay(a, 100*time.Millisecond)
				g.Run(300 * time.Millisecond)
			}
			g.await(2*time.Minute, "another to lead", g.ledWithout(g.a))
		})
	}
}

// Its log commits on time, so only its own word can show that it does not deliver.
func TestALeaderWhoseResultsWaitForAWitnessIsReplaced(t *testing.T) {
	g := newGroup(t)
	g.a.host.Do(func() { g.a.SetUnwitnessed(5 * time.Second) })
	g.await(5*time.Second, "another to lead", g.ledWithout(g.a))
}

// Two faulty sites: the disks of b and c hang, each just as it stands. d has restarted, so e is first in turn and a is third.
// From the third round on, their turns and their places in the ranking add up to the same wait. With round trips of 70 ms, e's
// repeated pre-vote comes after a has become a candidate, and must not use up a's yielding for the next round, or they would split every vote.
func TestTwoCandidatesDoNotSplitEveryVoteBesideTwoHungDisks(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, smallLimits)
			g.Latency = func(_, _ protocol.Node) time.Duration { return 35 * time.Millisecond }
			g.start(g.nodes...)
			g.await(2*time.Second, "the first leader", g.a.leads)
			g.Run(g.Between(time.Second, 2*time.Second))
			g.restart(g.d)
			g.a.host.Do(g.a.Resign)
			for _, n := range []*node{g.b, g.c} {
				g.RunUntil(3*time.Second, func() bool { return n.own().Stands })
				n.host.HangDisk()
			}
			g.awaitProgress(time.Minute)
		})
	}
}
