//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
)

// Two faulty sites: the entries of a and b are lost, and each restarts once, which makes it forget
// that it has failed as the leader. c restarts too, so d and e need its vote to elect anyone else.
func TestTwoSitesWhoseEntriesAreLostDoNotLeadInTurn(t *testing.T) {
	withDurableAnchors(t)
	for _, bAt := range []time.Duration{0, time.Second, 5 * time.Second} {
		for aAt := 500 * time.Millisecond; aAt < 6*time.Second; aAt += 500 * time.Millisecond {
			g := newGroup(t)
			g.drop(func(from, _ *node, m message) bool {
				return (from == g.a || from == g.b) && (isEntries(m) || is[*consensus.LogOffer](m))
			})
			g.Run(100 * time.Millisecond)
			g.restart(g.c)
			g.After(aAt, func() { g.restart(g.a) })
			g.After(bAt, func() { g.restart(g.b) })
			before := len(g.history)
			g.await(10*time.Second, fmt.Sprintf("progress, with restarts of a at %v and b at %v", aAt, bAt), func() bool { return len(g.history) > before+5 })
		}
	}
}

// A run dense in disk losses, after which two sites stay faulty FOR GOOD in some way,
// while the other three are healthy and connected. Those three must go on committing.
func TestThreeSoundSitesGoOnWhileTwoStayFaulty(t *testing.T) {
	withDurableAnchors(t)
	kinds := strings.Split(*lastingKinds, ",")
	for i := range *seedCount {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, seed, smallLimits)
			s := &faultRun{group: g, confined: seed%3 == 0, corrupted: map[file]bool{}}
			s.limits.LogBytes = 4 << 10 << s.Rand.IntN(6)
			s.Conditions = world.Conditions{Loss: s.Rand.Float64() * 0.05, Duplication: s.Rand.Float64() * 0.1, Jitter: s.Between(0, 20*time.Millisecond),
				Straggling: s.Rand.Float64() * 0.02, StraggleBy: s.Between(0, 5*time.Second)}
			s.start(s.nodes...)
			gap, end := s.Between(100*time.Millisecond, 1500*time.Millisecond), s.Between(2*time.Second, 25*time.Second)
			for s.Now() < end && !t.Failed() {
				if s.Chance(0.5) { // strike in mid-swap if there is one
					s.RunUntil(gap, func() bool {
						return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.host.Up() && n.members().Joint() })
					})
					s.Run(s.Between(0, 100*time.Millisecond))
				} else {
					s.Run(s.Between(0, gap))
				}
				s.idle = s.Chance(0.2)
				s.strike(s.nodes[s.Rand.IntN(protocol.Sites)])
			}
			s.RunUntil(maxFault+time.Second, func() bool { return s.faulty == [protocol.Sites]int{} })
			s.Run(s.Between(0, 600*time.Millisecond))
			s.idle, s.Conditions = false, world.Conditions{}
			var bad, good []*node
			for _, site := range s.Rand.Perm(protocol.Sites) {
				n := s.nodes[site]
				rotten := slices.ContainsFunc(n.host.Disk.Files(), func(name string) bool { return s.corrupted[file{n, name}] })
				if s.lost[site] && (!n.votes() || n.fills()) || rotten {
					bad = append(bad, n)
				} else {
					good = append(good, n)
				}
			}
			if len(bad) > 2 {
				return
			}
			if i := slices.IndexFunc(good, (*node).leads); i >= 0 && s.Chance(0.6) {
				good[0], good[i] = good[i], good[0]
			}
			bad, good = append(bad, good[:2-len(bad)]...), good[2-len(bad):]
			var names []string
			var tags [protocol.Sites][2]uint32
			for _, n := range bad {
				kind := kinds[s.Rand.IntN(len(kinds))]
				names = append(names, kind)
				period, self := s.Between(150*time.Millisecond, 5*time.Second), n.host.Node
				repeat := func(f func()) {
					var again func()
					again = func() { f(); s.After(period, again) }
					again()
				}
				s.narrate("%s: %s for good, period %v", n, kind, period)
				switch kind {
				case "off":
					n.host.Disk.Wipe()
				case "links":
					deaf, mute := s.Rand.Uint32(), s.Rand.Uint32()
					s.narrate("deaf %05b mute %05b", deaf&31, mute&31)
					s.Cut(func(from, to protocol.Node) bool {
						return to == self && deaf>>from.Site&1 == 1 || from == self && mute>>to.Site&1 == 1
					})
				case "hung":
					n.host.Disk.SyncTime = 100 * time.Hour
				case "restarts":
					repeat(func() { n.host.Crash(); n.host.Start() })
				case "wipes":
					repeat(func() { n.host.Disk.Wipe(); n.host.Start() })
				case "copies":
					images := append(s.images[self.Site], n.host.Disk.Image())
					repeat(func() { n.host.Disk.Restore(images[s.Rand.IntN(len(images))]); n.host.Start() })
				case "pauses":
					repeat(func() { n.host.Pause(); s.After(s.Between(0, period), n.host.Resume) })
				case "tag": // loses one lane, one way
					tags[self.Site][s.Rand.IntN(2)] = 1 << []protocol.Kind{protocol.KindRaftLog, protocol.KindRaftBulk}[s.Rand.IntN(2)]
					s.narrate("loses %b", tags[self.Site])
				case "full":
					n.host.Disk.Full = true
					repeat(func() { n.host.Start() })
				}
			}
			s.Filter = func(from, to protocol.Node, frame []byte) bool {
				return (tags[from.Site][0]|tags[to.Site][1])>>protocol.KindOf(frame)&1 == 0
			}
			for _, n := range good {
				if s.Chance(0.3) {
					s.restart(n)
				}
			}
			s.Run(time.Second)
			before := len(s.history)
			slices.Sort(names)
			ok := s.RunUntil(9*time.Second, func() bool { return len(s.history) > before+20 })
			s.require(ok, "STALL %v bad=%v %v", names, bad, s.states())
			s.Run(3 * time.Second)
		})
	}
}
