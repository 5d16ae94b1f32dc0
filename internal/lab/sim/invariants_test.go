//go:build long || tooling

package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Two disks have synced a log, and its leader commits it. Whether that is right turns on the third disk.
// Seed 8082001429 once raised a false alarm in the second case (bug 233).
func TestACommitNeedsThreeDisksThatDurablyHoldTheEntry(t *testing.T) {
	source := newDrama(t, 1, nil).replica(protocol.Shard, 0)
	segment := source.Disk.Files()[slices.IndexFunc(source.Disk.Files(), func(name string) bool { return liveSegmentBytes(source.Disk, name) > 0 })]
	write := func(d *world.Disk) storage.File {
		file := must(d.FS().Create(segment))
		must(file.WriteAt(source.Disk.Content(segment), 0))
		return file
	}
	unsynced := world.NewDisk(1)
	write(unsynced)
	for _, c := range []struct {
		third string
		make  func(*node)
		alarm bool
	}{
		{"has synced it", func(n *node) { write(n.Disk).Sync() }, false},
		{"is restored from a backup that was taken before the sync", func(n *node) { n.images = []world.Image{unsynced.Image()}; restore(n) }, false},
		{"has only written it", func(n *node) { write(n.Disk) }, true},
		{"has only written it, and been backed up", func(n *node) { write(n.Disk); n.backUp() }, true},
		{"is restored from a backup that was taken before the write", func(n *node) { n.backUp(); restore(n) }, true},
	} {
		r, log := newRun(1, Options{}), newGroupLog()
		var nodes []*node
		for site := range protocol.Site(protocol.Majority) {
			n := &node{Host: r.Add(source.Node.At(site), nil), sim: r.simulation, log: log.newDisk(site)}
			n.Disk.Saved, nodes = n.saved, append(nodes, n)
		}
		write(nodes[0].Disk).Sync()
		write(nodes[1].Disk).Sync()
		c.make(nodes[2])
		log.commit(nodes[0], *source.inspect().Replica)
		if said := strings.Join(r.result.Violations, "\n"); c.alarm != (said != "") || c.alarm && !strings.HasSuffix(said, "which is on 2 disks") {
			t.Errorf("the third disk %s, and the violations are %q", c.third, said)
		}
	}
}

// Every disk goes back to before a confirmed payment, which is beyond the fault model. The audit still balances.
// Both the invariants and the clients' history must show the harm, each without the other.
func TestTheCheckersCatchALossThatLeavesTheAuditBalanced(t *testing.T) {
	for _, rule := range []check.Rule{check.Saved, check.SpentOnce} {
		d := newDrama(t, 0, nil)
		d.expect("settle every payment", patience, d.traffic.stop())
		replicas := slices.Concat(d.cluster.groups...)
		for _, n := range replicas {
			n.keepOnlyNewImage()
		}
		d.expect("confirm a payment", patience, d.traffic.probe())
		restart := d.vanish(0, 1, 2, 3, 4)
		d.injector.inflict(revertedDisk, replicas, 0)
		d.World.Run(time.Second) // a heartbeat still in flight would be evidence
		if restart(); rule == check.SpentOnce {
			for range 300 { // each picks one of some twenty payments
				d.traffic.do(workload.SpendAgain)
			}
			d.RunUntil(patience, d.traffic.idle)
		}
		d.RunUntil(patience, d.traffic.finalReads())

		if len(d.result.Violations) == 0 || !strings.Contains(d.result.Violations[0], "committed") {
			t.Errorf("the invariants found %q", d.result.Violations)
		}
		report := d.checker.Finish()
		broke := func(rule check.Rule) bool {
			return slices.ContainsFunc(report.Examples, func(v check.Violation) bool { return v.Rule == rule })
		}
		if !broke(rule) || broke(check.Balanced) || report.Audits == 0 {
			t.Errorf("after %d audits the history should break the rule that %s, and shows %v", report.Audits, rule, report.Examples)
		}
	}
}

// A replica that has kept its log may follow a deposed leader like any other, as in seed 39100674 (bug 237).
func TestOnlyALogThatHasLostItsEndMustCatchUpBeforeItVotes(t *testing.T) {
	inLastWrite := func(harm func(*world.Disk, string, int)) func(*node) {
		return func(n *node) { harm(n.Disk, n.log.lastWrite.file, n.log.lastWrite.offset) }
	}
	for name, c := range map[string]struct {
		harm  func(*node)
		alarm bool
	}{
		"a damaged copy of the manifest": {func(n *node) { n.Disk.Corrupt(storage.ManifestName, 0) }, false},
		"a lost manifest":                {func(n *node) { n.Disk.FS().Remove(storage.ManifestName) }, true},
		"a damaged last record":          {inLastWrite((*world.Disk).Corrupt), true},
		"an unreadable last record":      {inLastWrite((*world.Disk).BreakSector), true},
		"a wipe":                         {wipe, true},
		"a revert":                       {rollBack, true},
		"a revert and a restart":         {func(n *node) { rollBack(n); n.revive(); n.sim.Run(50 * time.Millisecond); n.Kill() }, true},
	} {
		d := newDrama(t, 1, nil)
		n := d.replica(protocol.Shard, 0)
		n.Kill()
		n.forget(evident)
		c.harm(n)
		n.revive()
		n.log.mustHold = math.MaxInt // as if it voted too soon
		if voted := d.RunUntil(patience, n.ready); !voted || c.alarm != (len(d.result.Violations) > 0) {
			t.Errorf("after %s the replica voted: %t, and the violations are %q", name, voted, d.result.Violations)
		}
	}
}

// A true disk that comes back is such a log, though an empty stand-in has had another identity meanwhile (bug 460).
func TestATrueDiskThatComesBackMustCatchUpFirstOnlyIfItHasLostSomething(t *testing.T) {
	for name, c := range map[string]struct {
		away  time.Duration
		harm  func(*node)
		alarm bool
	}{
		"a short absence":        {time.Millisecond, func(*node) {}, false},
		"a lost manifest":        {time.Millisecond, func(n *node) { n.Disk.FS().Remove(storage.ManifestName) }, true},
		"a damaged last record":  {time.Millisecond, func(n *node) { n.Disk.Corrupt(n.log.lastWrite.file, n.log.lastWrite.offset) }, true},
		"a stand-in that joined": {10 * time.Second, func(*node) {}, true},
	} {
		d := newDrama(t, 1, nil)
		n := d.replica(protocol.Shard, 0)
		identity := n.log.identity
		mount := n.unmount(wipe)
		if !d.RunUntil(patience, func() bool { return n.log.identity != identity }) {
			t.Fatal("the stand-in took no identity of its own")
		}
		n.sim.Run(c.away)
		mount()
		c.harm(n)
		n.revive()
		n.log.mustHold = math.MaxInt // as if it voted too soon
		if voted := d.RunUntil(patience, n.ready); !voted || c.alarm != (len(d.result.Violations) > 0) {
			t.Errorf("after %s the replica voted: %t, and the violations are %q", name, voted, d.result.Violations)
		}
	}
}
