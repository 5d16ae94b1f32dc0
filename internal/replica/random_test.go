package replica

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "of the random tests")
	seedCount = flag.Uint64("seeds", 24, "that each of them runs")
)

var onceFailed = []uint64{34, 85, 262, 395, 549, 598, 860, 2047}

func randomFaultSeeds() []uint64 {
	seeds := slices.Clone(onceFailed)
	for i := range *seedCount {
		seeds = append(seeds, *firstSeed+i)
	}
	return seeds
}

func TestSameSeedSameRun(t *testing.T) {
	if first, second := runRandomFaults(t, 7), runRandomFaults(t, 7); first != second {
		t.Errorf("two runs of one seed had the traces %x and %x", first, second)
	}
}

// A faultRun keeps to what Kestrel promises to survive. At most two disks are lost at
// a time. Disks forget without a trace only in a confined run, where no more than
// two sites are faulty in any way, though the others may still restart.
type faultRun struct {
	*group
	confined  bool
	faulty    [protocol.Sites]int // faults under way
	lost      [protocol.Sites]bool
	images    [protocol.Sites][]world.Image
	corrupted map[file]bool
}

type file struct {
	node *node
	name string
}

func runRandomFaults(t *testing.T, seed uint64) (trace uint64) {
	g := foundGroup(t, seed, smallLimits)
	g.injectRandomFaults(seed%2 == 0)
	return g.TraceHash()
}

func (g *group) injectRandomFaults(confined bool) (corrupted map[file]bool) {
	s := &faultRun{group: g, confined: confined, corrupted: map[file]bool{}}
	s.limits.LogBytes = 16 << 10 << s.Rand.IntN(5)
	s.Conditions = world.Conditions{
		Loss: s.Rand.Float64() * 0.05, Duplication: s.Rand.Float64() * 0.1, Jitter: s.Between(0, 20*time.Millisecond),
		Straggling: s.Rand.Float64() * 0.02, StraggleBy: s.Between(0, 5*time.Second),
	}
	s.start(s.nodes...)
	gap := s.Between(200*time.Millisecond, 4*time.Second)
	for s.Now() < 30*time.Second && !s.t.Failed() {
		s.Run(s.Between(0, gap))
		s.idle = s.Chance(0.1)
		s.strike(s.nodes[s.Rand.IntN(protocol.Sites)])
	}
	s.Run(maxFault)
	for _, n := range s.nodes {
		// A slow start also delays the news that a write has failed, and so the process may stop after its fault has ended.
		injected := errors.Is(n.failed, world.ErrSyncFailed) || errors.Is(n.failed, world.ErrDiskFull)
		if s.slowLoads && injected && !n.host.Up() {
			s.start(n)
		}
	}
	s.narrate("all is healed")
	s.idle, s.Conditions = false, world.Conditions{}
	if !s.a.host.Disk.DurableAnchors {
		s.vouchForLostDisks(func(n *node) bool { return s.lost[n.host.Node.Site] })
	}
	s.awaitProgress(10 * time.Second)
	s.awaitHealth(30*time.Second, s.nodes...)
	return s.corrupted
}

const maxFault = 6 * time.Second

func (s *faultRun) strike(n *node) {
	if i := slices.IndexFunc(s.nodes, (*node).leads); i >= 0 && s.Chance(0.4) {
		n = s.nodes[i]
	}
	site := n.host.Node.Site
	s.images[site] = append(s.images[site], n.host.Disk.Image())
	others := 0
	for i, other := range s.nodes {
		s.lost[i] = s.lost[i] && (s.faulty[i] > 0 || !other.votes() || other.fills())
		if other != n && (s.lost[i] || s.confined && s.faulty[i] > 0) {
			others++
		}
	}
	switch {
	case s.faulty[site] > 0:
	case s.Chance(0.15):
		s.restart(n)
	case !s.confined && s.Chance(0.1):
		for _, n := range s.nodes {
			if s.faulty[n.host.Node.Site] == 0 {
				s.lasting(n, s.cutPower(n))
			}
		}
	case others < 2 && s.Chance(0.4):
		s.lost[site] = true
		s.lasting(n, s.spoilDisk(n, s.images[site][s.Rand.IntN(len(s.images[site]))]))
	case others < 2 || !s.confined:
		s.lasting(n, s.hinder(n))
	}
}

// lasting undoes a fault after a while.
func (s *faultRun) lasting(n *node, undo func()) {
	s.faulty[n.host.Node.Site]++
	s.After(s.Between(0, maxFault), func() {
		s.narrate("%s is let be", n)
		s.faulty[n.host.Node.Site]--
		undo()
		s.start(n)
	})
}

func (s *faultRun) cutPower(n *node) (undo func()) {
	s.crash(n)
	return func() {}
}

func (s *faultRun) spoilDisk(n *node, image world.Image) (undo func()) {
	disk, kinds := n.host.Disk, 2
	if s.confined {
		kinds = 4
	}
	kind := s.Rand.IntN(kinds)
	s.narrate("%s's disk is %s", n, []string{"wiped", "restored", "rolled back", "corrupted"}[kind])
	switch kind {
	case 0:
		disk.Wipe()
	case 1:
		disk.Restore(image)
	case 2:
		disk.RollBack(image)
	case 3:
		disk.Crash()
		// Blobs and the manifest are read at the start, so the damage is not left latent.
		names := append(n.files(".blob"), n.files("manifest")...)
		if name := names[s.Rand.IntN(len(names))]; disk.Size(name) > 0 {
			disk.Corrupt(name, s.Rand.IntN(disk.Size(name)))
			s.corrupted[file{n, name}] = true
		}
	}
	return func() {}
}

func (s *faultRun) hinder(n *node) (undo func()) {
	disk, self := n.host.Disk, n.host.Node
	kind := s.Rand.IntN(9)
	s.narrate("%s %s", n, []string{"loses power", "is killed", "will lose power in a write", "is paused", "is cut off",
		"loses some links", "has a slow disk", "has a full disk", "has a failing disk"}[kind])
	switch kind {
	case 0:
		disk.Crash()
	case 1:
		n.host.Kill()
	case 2:
		disk.CrashAfter(s.Rand.IntN(100))
		return func() { disk.Spare() }
	case 3:
		n.host.Pause()
		return n.host.Resume
	case 4:
		return s.Isolate(self)
	case 5:
		deaf, mute := s.Rand.Uint32(), s.Rand.Uint32()
		return s.Cut(func(from, to protocol.Node) bool {
			return to == self && deaf>>from.Site&1 == 1 || from == self && mute>>to.Site&1 == 1
		})
	case 6:
		usual := disk.SyncTime
		disk.SyncTime = s.Between(0, 3*time.Second)
		return func() { disk.SyncTime = usual }
	case 7:
		disk.Full = true
	case 8:
		disk.FailSyncs = true
	}
	return func() { disk.Full, disk.FailSyncs = false, false }
}
