package sim

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// An injection is how the simulator makes one kind of fault.
type injection struct {
	kind    fault.Kind
	disk    bool // it means nothing to a validator, which has none
	forgets forgetting
	aim     aim // if it has one of its own
	inject  func(n *injector, victims []*node) (undo func())
}

// These are also parts of other faults, or left in place for good.
var (
	powerCut     = injection{kind: fault.Vanish, inject: downAfter((*node).Crash)}
	killed       = injection{kind: fault.Kill, inject: downAfter((*node).Kill)}
	pause        = injection{kind: fault.Pause, inject: each(freeze)}
	isolation    = injection{kind: fault.Isolate, inject: cutting(world.Links.BothWays)}
	slowSyncs    = injection{kind: fault.SlowDisk, disk: true, inject: each(slowDisk)}
	slowCPU      = injection{kind: "slow-processor", inject: each(slowProcessor)}
	lateLinks    = injection{kind: fault.Late, inject: onNetwork(delay)}
	missedNews   = injection{kind: "miss-and-return", aim: (*selector).atGroup, inject: missAndReturn}
	groupCut     = injection{kind: "cut-off-from-group", inject: onNetwork(cutFromGroup)}
	forkedMap    = injection{kind: "fork-log-of-the-map", aim: atLeaderOf(protocol.Map), inject: forkMapLog}
	hungDisk     = injection{kind: "hung-disk", disk: true, inject: each((*node).HangDisk)}
	splitByMap   = injection{kind: "split-by-map", aim: (*selector).atSwap, inject: splitAcrossASwap}
	staleMap     = injection{kind: "stale-map", inject: each(withholdMaps)}
	forkedLog    = injection{kind: "fork-log", aim: (*selector).atLeader, inject: forkLog}
	wipedDisk    = injection{kind: fault.Wipe, disk: true, forgets: evident, inject: downAfter(wipe)}
	restoredDisk = injection{kind: fault.RestoreBackup, disk: true, forgets: evident, inject: downAfter(restore)}
	revertedDisk = injection{kind: fault.RollBack, disk: true, forgets: traceless, inject: downAfter(rollBack)}
)

// damagedCheckpoints keeps the other faults of disks and memory away from its group (see model.go).
// So it is in no drawn mix. One seed in damagedEvery has it often, and the others never.
var damagedCheckpoints = injection{kind: "damage-most-checkpoints", disk: true, aim: (*selector).atSoundGroup, inject: damageMostCheckpoints}

const damagedEvery = 7

// A rareFault is in no drawn mix. One ordinary seed in every so many has it often, and the others never.
type rareFault struct {
	injection
	every uint64
}

var rareFaults = []rareFault{strandedSwap, stalledPause, lossInASwap}

func (r *simulation) has(f rareFault) bool {
	return slices.Contains(r.With, f.kind) || r.ordinary && r.Fault == "" && r.result.Seed%f.every == f.every-1
}

// staleSites go to the edge of the first rule in model.go. They need a sound group, so they are in no drawn mix.
// One seed in staleEvery has them often, and the others never.
var staleSites = []injection{
	{kind: "clone-and-part", aim: (*selector).atSoundGroup, inject: cloneAndPart},
	{kind: "clone-after-a-word", aim: (*selector).atSoundGroup, inject: cloneAfterWord},
	{kind: "roll-back-two-holders", aim: (*selector).atSoundGroup, inject: withTwoBehind(revertTwoHolders)},
	{kind: "roll-back-beside-two-unmounted", aim: (*selector).atSoundGroup, inject: withTwoBehind(revertBesideUnmounted)},
	{kind: "unmount-most", aim: (*selector).atSoundGroup, inject: missMounts},
}

const staleEvery = 4

// brokenLinks are the partial faults that lose frames.
var brokenLinks = []injection{
	{kind: fault.DropSent, inject: cutting(func(out world.Links) world.Links { return out })},
	{kind: fault.DropReceived, inject: cutting(world.Links.Reversed)},
	{kind: fault.CutLink, inject: onNetwork(cutSomeLinks)},
	{kind: fault.Flap, inject: onNetwork(flap)},
	{kind: fault.BlackHole, inject: onNetwork(dropLarge)},
}

// partialFaults leave their victims running, and in touch with some or part of the time.
// A site may be left with one of them for good.
var partialFaults = append([]injection{
	lateLinks,
	{kind: fault.Thin, inject: onNetwork(narrow)},
	{kind: fault.Mute, inject: onNetwork(mute)},
	{kind: fault.Leaky, inject: onNetwork(leak)},
	{kind: fault.Stutter, inject: each(stutter)},
	groupCut,
	{kind: "lose-one-lane", inject: onNetwork(loseOneLane)},
	{kind: "keep-restarting", inject: each(keepRestarting)},
	slowSyncs,
	hungDisk,
	{kind: "failed-sync", disk: true, inject: each(func(v *node) func() { return raise(&v.Disk.FailSyncs) })},
	{kind: "full-disk", disk: true, inject: each(func(v *node) func() { return raise(&v.Disk.Full) })},
}, brokenLinks...)

// narrowFaults are the partial faults of narrow.go.
var narrowFaults = []injection{
	{kind: "lose-one-kind-of-frame", inject: onNetwork(loseOneKind)},
	{kind: "lose-any-kind-of-frame", inject: onNetwork(loseAnyKind)},
	{kind: "lose-one-size-of-frame", inject: onNetwork(loseOneSize)},
	{kind: "block-one-port", inject: onNetwork(blockOnePort)},
	{kind: "harm-each-link", inject: onNetwork(harmEachLink)},
	slowCPU,
}

// injections lists all faults. Each run draws its own mix.
var injections = slices.Concat([]injection{
	powerCut, pause, isolation, wipedDisk, restoredDisk,
	{kind: "blackout", aim: (*selector).atMostSites, inject: powerCut.inject},
	killed,
	{kind: fault.Stop, disk: true, inject: each(stopInOrder)},
	{kind: "power-cut-at-a-write", disk: true, inject: each(crashAtWrite)},
	{kind: "power-cut-in-a-restart", disk: true, inject: each(crashInRestart)},

	{kind: "leader-cut-off-from-group", aim: (*selector).atLeader, inject: onNetwork(cutFromGroup)},
	{kind: "strand-decisions", aim: (*selector).atIssuingLeader, inject: onNetwork(strandDecisions)},
	{kind: "strand-prepares", aim: atLeaderOf(protocol.Coordinator), inject: onNetwork(strandPrepares)},
	{kind: "hold-frames-back", inject: onNetwork(holdBack)},
	{kind: "wrong-clocks", aim: (*selector).atWrongClocks, inject: setClocksWrong},
	forkedLog,
	{kind: "shift-majority", aim: (*selector).atGroup, inject: shiftMajority},
	missedNews,

	revertedDisk,
	{kind: "roll-back-without-a-reboot", disk: true, forgets: traceless, inject: downAfter(withoutReboot(rollBack))},
	{kind: "restore-without-a-reboot", disk: true, forgets: evident, inject: downAfter(withoutReboot(restore))},
	{kind: "unmount", disk: true, forgets: evident, inject: each(unmountAny)},
	{kind: "clone", disk: true, inject: cloneAtRandom},
	{kind: "reboot-and-vouch", disk: true, inject: each(rebootAndVouch)},
	{kind: fault.Damage, disk: true, forgets: evident, inject: damaging((*world.Disk).Corrupt, settledBytes)},
	{kind: "damage-end-of-log", disk: true, forgets: traceless, inject: damaging((*world.Disk).Corrupt, liveSegmentBytes)},
	{kind: "read-error", disk: true, inject: each(failReads)},
	{kind: "bad-sector", disk: true, forgets: evident, inject: damaging((*world.Disk).BreakSector, allBytes)},
	{kind: "damage-partial-copy", disk: true, forgets: evident, aim: (*selector).atFetcher, inject: damaging((*world.Disk).Corrupt, partialBytes)},
	{kind: "damage-mark", disk: true, inject: eachBy(damageMark)},

	{kind: "flip-coin", disk: true, aim: atReplicaOf(protocol.Shard), inject: flipBits(protocol.Shard)},
	{kind: "flip-outcome", disk: true, aim: atReplicaOf(protocol.Coordinator), inject: flipBits(protocol.Coordinator)},
	{kind: "flip-working-state", disk: true, aim: (*selector).atLeader, inject: flipWorkingState},
}, partialFaults, narrowFaults)

// Faults lists the names that [Options.With] takes.
func Faults() (kinds []fault.Kind) {
	for _, f := range slices.Concat(injections, staleSites) {
		kinds = append(kinds, f.kind)
	}
	for _, f := range rareFaults {
		kinds = append(kinds, f.kind)
	}
	return append(kinds, damagedCheckpoints.kind, loneHolder.kind, replacedEntries.kind, staleMap.kind, splitByMap.kind) // the last two give every run the real map
}

func only(faults []injection, kinds []fault.Kind) []injection {
	return slices.DeleteFunc(slices.Clone(faults), func(f injection) bool { return !slices.Contains(kinds, f.kind) })
}

// each makes a fault of something that is done to one node at a time.
func each(inject func(*node) (undo func())) func(*injector, []*node) func() {
	return eachBy(func(_ *injector, v *node) func() { return inject(v) })
}

// eachBy is like each, for what needs more than the node.
func eachBy(inject func(*injector, *node) (undo func())) func(*injector, []*node) func() {
	return func(n *injector, victims []*node) func() {
		var undos []func()
		for _, v := range victims {
			undos = append(undos, inject(n, v))
		}
		return together(undos)
	}
}

func together(undos []func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// downAfter makes a fault of a harm that ends the process, which stays down until the repair.
func downAfter(harm func(*node)) func(*injector, []*node) func() {
	return eachBy(func(n *injector, v *node) func() { return n.holdDown(v, harm) })
}

func (n *injector) holdDown(v *node, harm func(*node)) (undo func()) {
	v.heldDown++
	harm(v)
	n.cluster.noteOutage()
	return func() {
		v.heldDown--
		v.revive()
	}
}

func wipe(v *node)     { v.Disk.Wipe() }
func restore(v *node)  { v.Disk.Restore(v.oldImage()); v.holdImage() }
func rollBack(v *node) { v.Disk.RollBack(v.oldImage()); v.holdImage() }

// backUp keeps an image of a sound disk, to go back to later.
func (n *node) backUp() {
	if n.Node.Role.HasLog() && n.forgotten() == intact {
		n.images, n.log.records = append(n.images, n.Disk.Image()), 0
	}
}

// imageIsCurrent reports whether the newest image may have all of the log. It can hold one record that was synced later.
func (n *node) imageIsCurrent() bool { return n.log.records <= 1 }

// keepOnlyNewImage backs a sound disk up, and drops the older images, which the peers would know for what they are.
func (n *node) keepOnlyNewImage() {
	if n.backUp(); n.forgotten() == intact {
		n.images = n.images[len(n.images)-1:]
	}
}

// oldImage favours the newest, which is the hardest to recognise as old.
func (n *node) oldImage() world.Image {
	r := n.sim.Rand
	return pick(r, n.images[len(n.images)-1], pick(r, n.images...))
}

func freeze(v *node) func() {
	v.Pause()
	return v.Resume
}

func stopInOrder(v *node) func() {
	v.Do(func() { v.server().HandOver() })
	return func() {
		v.Kill()
		v.revive()
	}
}

func crashAtWrite(v *node) func() {
	v.Disk.CrashAfter(spread(v.sim.Rand, 1, 30) - 1)
	return func() {
		v.Disk.Spare()
		v.revive()
	}
}

func crashInRestart(v *node) func() {
	pick(v.sim.Rand, v.Kill, v.Crash)()
	undo := crashAtWrite(v)
	v.revive()
	return undo
}

func keepRestarting(v *node) func() {
	c, ended := v.sim, false
	end := pick(c.Rand, v.Kill, v.Crash)
	c.every(spread(c.Rand, 100*time.Millisecond, 5*time.Second), func() bool {
		if !ended {
			end()
			v.revive()
		}
		return !ended
	})
	return func() { ended = true }
}

func stutter(v *node) func() { return v.Stutter(drawFault(v.sim.Rand, fault.Stutter).Cycle()) }

// failReads fails a few reads, often those of a restart.
func failReads(v *node) func() {
	v.misread, v.Disk.FailReads = true, spread(v.sim.Rand, 1, 5)
	if v.sim.Chance(0.5) {
		v.Kill()
		v.revive()
	}
	return func() { v.Disk.FailReads = 0 }
}

func raise(flag *bool) (lower func()) {
	*flag = true
	return func() { *flag = false }
}

func slowDisk(v *node) func() {
	return v.slowDown(spread(v.sim.Rand, 20*time.Millisecond, 2*time.Second))
}

func (n *node) slowDown(syncTime time.Duration) func() {
	n.Disk.SyncTime = syncTime
	return func() { n.Disk.SyncTime = n.syncTime }
}

// liveSegmentBytes is all of the file of the log that is being written, and
// nothing of any other. Damage to its last record cannot be told from a torn
// write, so it may make a replica forget without a trace.
func liveSegmentBytes(d *world.Disk, name string) int {
	segments := slices.DeleteFunc(filesOf(d), func(name string) bool { return !strings.HasSuffix(name, storage.SegmentSuffix) })
	if len(segments) == 0 || name != segments[len(segments)-1] {
		return 0
	}
	return d.Size(name)
}

// allBytes is all of any file.
func allBytes(d *world.Disk, name string) int { return d.Size(name) }

// partialBytes is all of a file that is being fetched, and nothing of any other.
func partialBytes(d *world.Disk, name string) int {
	if !strings.HasSuffix(name, storage.PartialSuffix) {
		return 0
	}
	return d.Size(name)
}

// damageMark removes one of the two files that say where the log ends. The other says as much,
// so the disk still counts as sound: the replica must keep its identity, and raise no alarm.
func damageMark(n *injector, v *node) func() {
	return n.holdDown(v, func(v *node) {
		v.Kill()
		marks := slices.DeleteFunc(v.Disk.Files(), func(name string) bool { return !strings.HasPrefix(name, storage.MarkPrefix) })
		if len(marks) > 1 {
			_ = v.Disk.FS().Remove(pick(v.sim.Rand, marks...)) // unless a planned crash comes first
		}
	})
}

// settledBytes is how much of a file cannot be damaged without a trace. In the
// live segment that leaves out two records, since a power cut may yet take the last.
func settledBytes(d *world.Disk, name string) int {
	if liveSegmentBytes(d, name) == 0 {
		return allBytes(d, name)
	}
	content := d.Content(name)
	for range 2 {
		content = content[:max(0, bytes.LastIndex(content, []byte(recordStart)))]
	}
	return len(content)
}

// recordStart begins every record of a log.
const recordStart = "KLG\x02"

// filesOf lists the files whose bytes are read.
func filesOf(d *world.Disk) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool { return d.Size(name) == 0 || strings.HasPrefix(name, storage.MarkPrefix) })
}

// damaging makes a fault that harms a byte within the first so many bytes of a
// file. Half the time the process is not restarted, and the damage is found later, if at all.
func damaging(harm func(d *world.Disk, name string, offset int), reach func(d *world.Disk, name string) int) func(*injector, []*node) func() {
	return eachBy(func(n *injector, v *node) func() {
		r, files := v.sim.Rand, slices.DeleteFunc(filesOf(v.Disk), func(name string) bool { return reach(v.Disk, name) == 0 })
		if len(files) > 0 {
			name := pick(r, files...)
			if r.IntN(2) == 0 { // a kind of file that is rare, or lasts only a moment, gets its turn too
				name = pick(r, slices.CompactFunc(byExtension(shuffled(r, files)), sameExtension)...)
			}
			v.damageFile(harm, name, r.IntN(reach(v.Disk, name)))
		}
		if r.IntN(2) == 0 {
			return func() {}
		}
		return n.holdDown(v, (*node).Kill)
	})
}

func (n *node) damageFile(harm func(d *world.Disk, name string, offset int), name string, offset int) {
	n.sim.reach("damaged a file of kind " + cmp.Or(path.Ext(name), name))
	n.sim.tracef("damaging byte %d of %d in %s at %s", offset, n.Disk.Size(name), name, n)
	harm(n.Disk, name, offset)
	identity, _ := n.Disk.FS().Identity(name)
	n.damage, n.mayHaveReadDamage = append(n.damage, identity), true
}

// damageMostCheckpoints harms, at three or four replicas of a group, a file that one other still has.
// Often it is the same file everywhere. Some of the victims restart, and so must read it.
func damageMostCheckpoints(n *injector, victims []*node) func() {
	if len(victims) < protocol.Sites { // two sites are all that faults may still strike
		return func() {}
	}
	victims = shuffled(n.Rand, victims)
	kept := slices.DeleteFunc(shuffled(n.Rand, filesOf(victims[0].Disk)), func(name string) bool { return !strings.HasSuffix(name, storage.BlobSuffix) })
	same, restarting := n.Chance(0.5), pick(n.Rand, 0, 0.5, 1, 1)
	var undos []func()
	for _, v := range victims[1:][:pick(n.Rand, 3, 4)] {
		if !same {
			kept = shuffled(n.Rand, kept)
		}
		files := filesOf(v.Disk)
		i := slices.IndexFunc(kept, func(name string) bool { return slices.Contains(files, name) })
		if i < 0 {
			continue
		}
		v.forgot = refetchable
		v.damageFile(pick(n.Rand, (*world.Disk).Corrupt, (*world.Disk).BreakSector), kept[i], n.Rand.IntN(v.Disk.Size(kept[i])))
		if n.Chance(restarting) {
			undos = append(undos, n.holdDown(v, (*node).Kill))
		}
	}
	if len(undos) > maxFaulty {
		n.reach("most of a group restarted with damaged files")
	}
	return together(undos)
}

func byExtension(names []string) []string {
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(path.Ext(a), path.Ext(b)) })
	return names
}

func sameExtension(a, b string) bool { return path.Ext(a) == path.Ext(b) }

// setClocksWrong makes the victims agree on a wrong time, which is the harder case.
func setClocksWrong(n *injector, victims []*node) func() {
	by := pick[time.Duration](n.Rand, -1, 1) * spread(n.Rand, time.Second, 100*time.Hour)
	return each(func(v *node) func() {
		v.ClockError = by
		return v.setClockRight
	})(n, victims)
}

// shiftMajority lets two replicas of a group fall behind, and then leaves them
// with just one of the three that went on, whose disk may forget meanwhile.
func shiftMajority(n *injector, victims []*node) func() {
	victims = shuffled(n.Rand, victims)
	if len(victims) < protocol.Sites {
		return func() {}
	}
	behind, witness, ahead := victims[:2], victims[2:3], victims[3:]
	lag := n.Between(300*time.Millisecond, 2*time.Second)
	n.strike(isolation, behind, lag)
	n.After(lag/4, witness[0].backUp)
	n.After(lag, func() {
		n.strike(powerCut, ahead, n.Between(2*time.Second, 5*time.Second))
		n.strike(pick(n.Rand, powerCut, wipedDisk, restoredDisk), witness, 10*time.Millisecond)
	})
	return func() {}
}

// missAndReturn keeps one replica away while another loses its disk and recovers. Most of the group then
// restarts, and is slow for a while. So the first has to learn all that it has missed in the middle of an election.
func missAndReturn(n *injector, victims []*node) func() {
	const longest = 6 * time.Second
	victims = shuffled(n.Rand, victims)
	if len(victims) < protocol.Sites || slices.ContainsFunc(victims, func(v *node) bool { return !v.ready() }) {
		return func() {}
	}
	away, rest, until := victims[:1], victims[1:], n.Now()+longest
	comeBack := n.strike(pick(n.Rand, powerCut, powerCut, powerCut, pause, groupCut), away, longest)
	n.strike(pick(n.Rand, restoredDisk, wipedDisk, wipedDisk, wipedDisk), rest[:1], 10*time.Millisecond)
	n.every(50*time.Millisecond, func() bool {
		if !rest[0].ready() {
			return n.Now() < until
		}
		n.strike(powerCut, shuffled(n.Rand, rest)[pick(n.Rand, 0, 0, 1):], time.Millisecond)
		n.strike(pick(n.Rand, lateLinks, slowSyncs, slowCPU), pick(n.Rand, rest, victims), 3*time.Second)
		n.After(n.Between(0, pick(n.Rand, 0, 1500*time.Millisecond, 1500*time.Millisecond)), comeBack)
		return false
	})
	return func() {}
}

// forkLog leaves a leader with at most one follower and plenty of work, so that they log
// entries which never commit. They return when the others' log is about as long, which is
// when an index alone says least. Slow disks keep writes under way from one term to the next.
func forkLog(n *injector, victims []*node) func() {
	const longest = 5 * time.Second
	old, group := victims[0], victims[0].log.group
	followers := slices.DeleteFunc(shuffled(n.Rand, n.cluster.nodes), func(v *node) bool { return v == old || v.log.group != group })
	minority := append(slices.Clone(followers[:n.Rand.IntN(2)]), old)
	release := n.strike(hungDisk, minority[:len(minority)-1], longest)
	reunite := n.strike(groupCut, minority, longest)
	began, fork, share := n.Now(), len(group.committed), n.Rand.Float64()
	n.every(10*time.Millisecond, func() bool {
		if old.leads() {
			n.traffic.soon(n.traffic.pay)
		} else if grown := len(group.committed) - fork; float64(grown) > max(2, share*float64(len(old.log.synced)-fork)) {
			reunite()
			n.After(n.Between(0, 300*time.Millisecond), release)
			n.strike(slowSyncs, slices.DeleteFunc(append(followers, old), func(v *node) bool { return v.leads() || n.Chance(0.2) }), n.plan.drawDuration(n.Rand))
			return false
		}
		return n.Now() < began+longest
	})
	return func() {}
}
