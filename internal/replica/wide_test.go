//go:build long || tooling

package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A wide is a run with every kind of fault that a group should survive.
type wide struct {
	*group
	m      *move
	busy   map[*node]int
	harmed map[*node]string
	rotten map[*node]bool
	images map[*node][]world.Image
	kinds  []string
	copied map[*node]bool
}

func (w *wide) live() (nodes []*node) {
	for _, n := range w.nodes {
		if w.m == nil || n != w.m.from || w.m.stage != inService {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *wide) harmedSites() (sites protocol.SiteSet) {
	for _, n := range w.live() {
		if w.harmed[n] != "" && w.busy[n] == 0 && n.host.Up() && n.Sound() && n.isRight() && !n.Report().Damaged && !n.fills() && !w.rotten[n] && !n.lacksABlob() {
			w.harmed[n] = ""
		}
		if w.harmed[n] != "" {
			sites |= protocol.SetOf(n.host.Node.Site)
		}
	}
	return sites
}

func (w *wide) up(n *node) {
	if slices.Contains(w.live(), n) {
		n.host.Start()
	}
}

func (w *wide) strike(n *node) {
	if w.busy[n] > 0 {
		return
	}
	w.images[n] = append(w.images[n], n.host.Disk.Image())
	undo, disk := func() {}, n.host.Disk
	switch harmed := w.harmedSites() | protocol.SetOf(n.host.Node.Site); {
	case w.Chance(0.15):
		w.crash(n)
		w.up(n)
		return
	case w.Chance(0.05):
		for _, n := range w.live() {
			if w.busy[n] == 0 {
				w.crash(n)
				w.lasting(n, func() {})
			}
		}
		return
	case harmed.Len() <= 2 && w.Chance(0.35) && len(w.kinds) > 0:
		kind := w.kinds[w.Rand.IntN(len(w.kinds))]
		w.narrate("%s is harmed: %s", n, kind)
		w.harmed[n] += kind + " "
		switch kind {
		case "wipe":
			disk.Wipe()
			w.rotten[n] = false
		case "restore":
			disk.Restore(w.images[n][w.Rand.IntN(len(w.images[n]))])
			w.copied[n] = true
		case "log", "blob", "manifest":
			disk.Crash()
			names := n.files(map[string]string{"log": storage.SegmentSuffix, "blob": ".blob", "manifest": "manifest"}[kind])
			if len(names) > 0 {
				if name := names[w.Rand.IntN(len(names))]; disk.Size(name) > 0 {
					disk.BreakSector(name, w.Rand.IntN(disk.Size(name)))
					w.rotten[n] = kind != "manifest"
				}
			}
		case "skew":
			if n.host.Up() && n.toy != nil {
				n.toy.skew += 1 + w.Rand.Uint64N(1<<30)
			}
		case "condemn":
			n.host.Do(func() { n.Condemn(errors.New("a sum is wrong")) })
		}
	default:
		s := &faultRun{group: w.group}
		undo = s.hinder(n)
	}
	w.lasting(n, undo)
}

func (w *wide) lasting(n *node, undo func()) {
	w.busy[n]++
	w.After(w.Between(0, maxFault), func() {
		w.narrate("%s is let be", n)
		w.busy[n]--
		undo()
		w.up(n)
	})
}

// Faults strike a group, in every other run while a replica moves. Two sites are then lost for good, or none.
// The rest must commit, and must have a leader and a follower that are witnesses, as payments need.
func TestRandomFaultsLeaveTwoWitnesses(t *testing.T) {
	withDurableAnchors(t)
	t.Run("no-harm", func(t *testing.T) { runWide(t, nil, 11446, 12088, 12249) })
	// At most two sites' disks or memories are harmed at a time.
	t.Run("harm", func(t *testing.T) {
		runWide(t, []string{"wipe", "restore", "log", "blob", "manifest", "skew", "condemn"}, 503, 1500)
	})
}

func runWide(t *testing.T, kinds []string, seeds ...uint64) {
	for i := range *seedCount {
		seeds = append(seeds, *firstSeed+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &wide{busy: map[*node]int{}, harmed: map[*node]string{}, rotten: map[*node]bool{}, copied: map[*node]bool{}, images: map[*node][]world.Image{}, kinds: kinds}
			if seed%2 == 0 {
				w.m = newMove(t, seed, protocol.Site(seed/2%5))
				w.group = w.m.g
				w.After(w.Between(0, 8*time.Second), func() { w.m.begin() })
			} else {
				w.group = foundGroup(t, seed, smallLimits)
				if w.Chance(0.5) {
					w.archiveBytes = 2000
				}
				w.start(w.nodes...)
			}
			g := w.group
			defer func() {
				if cause := recover(); cause != nil {
					g.failf("PANIC %v", cause)
				}
			}()
			g.limits.LogBytes = 4 << 10 << g.Rand.IntN(5)
			g.limits.ScrubRest = time.Second
			g.Conditions = world.Conditions{Loss: g.Rand.Float64() * 0.03, Duplication: g.Rand.Float64() * 0.1, Jitter: g.Between(0, 20*time.Millisecond),
				Straggling: g.Rand.Float64() * 0.02, StraggleBy: g.Between(0, 5*time.Second)}
			gap, end := g.Between(100*time.Millisecond, 3*time.Second), g.Between(9*time.Second, 25*time.Second)+3*time.Second
			for g.Now() < end && !t.Failed() {
				if g.Chance(0.3) {
					g.RunUntil(gap, func() bool {
						return slices.ContainsFunc(g.nodes, func(n *node) bool { return n.host.Up() && n.raft != nil && n.members().Joint() })
					})
					g.Run(g.Between(0, 100*time.Millisecond))
				} else {
					g.Run(g.Between(0, gap))
				}
				g.idle = g.Chance(0.15)
				live := w.live()
				n := live[g.Rand.IntN(len(live))]
				if i := slices.IndexFunc(live, (*node).leads); i >= 0 && g.Chance(0.3) {
					n = live[i]
				}
				w.strike(n)
			}
			// Two sites, the harmed among them, are lost for good at once, while the others' faults run out.
			lost := w.harmedSites()
			keepHarmed := g.Chance(0.3)
			for _, site := range g.Rand.Perm(protocol.Sites) {
				if lost.Len() < 2 {
					lost |= protocol.SetOf(protocol.Site(site))
				}
			}
			if keepHarmed {
				lost = 0
			}
			g.narrate("sites %05b are lost for good; harmed %v", lost, w.harmed)
			g.Cut(func(from, to protocol.Node) bool { return lost.Has(from.Site) || lost.Has(to.Site) })
			g.idle, g.Conditions = false, world.Conditions{}
			g.Run(maxFault + 100*time.Millisecond)
			for _, n := range w.live() {
				w.up(n)
				if lost.Has(n.host.Node.Site) && (w.m == nil || n != w.m.to) {
					n.host.Crash()
				}
			}
			before := len(g.history)
			g.require(g.RunUntil(60*time.Second, func() bool { return len(g.history) > before+20 }), "STALL %v", g.states())
			g.require(g.RunUntil(60*time.Second, func() bool {
				var witnesses protocol.SiteSet
				led := false
				for _, n := range w.live() {
					if n.host.Up() && !lost.Has(n.host.Node.Site) && n.Sound() && n.isRight() {
						witnesses |= protocol.SetOf(n.host.Node.Site)
						led = led || n.leads()
					}
				}
				return led && witnesses.Len() >= 2
			}), "NO WITNESS %v", g.states())
			if keepHarmed {
				g.require(g.RunUntil(60*time.Second, func() bool {
					return !slices.ContainsFunc(w.live(), func(n *node) bool { return !n.Sound() || !n.isRight() || n.Report().Damaged || n.fills() })
				}), "NOT MENDED %v", g.states())
			}
			for _, n := range g.nodes {
				g.require(w.copied[n] || !n.hasSaid("the disk has gone back"), "FALSE BAR at %s", n)
			}
		})
	}
}
