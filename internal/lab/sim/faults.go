package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A fault is one kind of harm.
type fault struct {
	name    string
	disk    bool // it means nothing to a validator, which has none
	forgets forgetting
	aim     aim // if it has one of its own
	inject  func(n *nemesis, victims []*node) (undo func())
}

var (
	powerCut     = fault{name: "power cut", inject: each(downAfter((*node).Crash))}
	pause        = fault{name: "pause", inject: each(freeze)}
	isolation    = fault{name: "isolation", inject: cutting(func(out, in bool) bool { return out != in })}
	wipedDisk    = fault{name: "wiped disk", disk: true, forgets: evident, inject: each(downAfter(func(v *node) { v.Disk.Wipe() }))}
	restoredDisk = fault{name: "restored disk", disk: true, forgets: evident, inject: each(downAfter(restore))}
)

// faults lists them all. Each run draws its own mix.
var faults = []fault{
	powerCut, pause, isolation, wipedDisk, restoredDisk,
	{name: "blackout", aim: (*nemesis).atMostSites, inject: powerCut.inject},
	{name: "kill", inject: each(downAfter((*node).Kill))},
	{name: "orderly stop", disk: true, inject: each(stopInOrder)},
	{name: "power cut at a write", disk: true, inject: each(crashAtWrite)},
	{name: "power cut during a restart", disk: true, inject: each(crashInRestart)},

	{name: "deafness", inject: cutting(func(out, in bool) bool { return in && !out })},
	{name: "muteness", inject: cutting(func(out, in bool) bool { return out && !in })},
	{name: "cut off from its group", inject: cutFromGroup},
	{name: "leader cut off from its group", aim: (*nemesis).atLeader, inject: cutFromGroup},
	{name: "decisions stranded", aim: (*nemesis).atIssuingLeader, inject: strandDecisions},
	{name: "some links cut", inject: cutSomeLinks},
	{name: "flapping", inject: flap},
	{name: "one kind of frame lost", inject: loseOneKind},
	{name: "frames held back", inject: holdBack},
	{name: "wrong clocks", aim: (*nemesis).atWrongClocks, inject: setClocksWrong},
	{name: "majority shifted", aim: (*nemesis).atGroup, inject: shiftMajority},

	{name: "slow disk", disk: true, inject: each(slowDisk)},
	{name: "failed sync", disk: true, inject: each(func(v *node) func() { return raise(&v.Disk.FailSyncs) })},
	{name: "full disk", disk: true, inject: each(func(v *node) func() { return raise(&v.Disk.Full) })},

	{name: "rolled-back disk", disk: true, forgets: traceless, inject: each(downAfter(rollBack))},
	{name: "corrupt file", disk: true, forgets: evident, inject: corrupting((*node).settledBytes)},
	{name: "corrupt end of the log", disk: true, forgets: traceless, inject: corrupting((*node).liveSegmentBytes)},
}

// each makes a fault of something that is done to one node at a time.
func each(inject func(*node) (undo func())) func(*nemesis, []*node) func() {
	return func(_ *nemesis, victims []*node) func() {
		var undos []func()
		for _, v := range victims {
			undos = append(undos, inject(v))
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	}
}

// downAfter makes a fault of a harm that ends the process, which stays down until the repair.
func downAfter(harm func(*node)) func(*node) func() {
	return func(v *node) func() {
		v.inspect()
		v.heldDown++
		harm(v)
		v.cluster.noteOutage()
		return func() {
			v.heldDown--
			v.revive()
		}
	}
}

func restore(v *node)  { v.Disk.Restore(v.oldImage()) }
func rollBack(v *node) { v.Disk.RollBack(v.oldImage()) }

// backUp keeps an image of a sound disk, to go back to later.
func (n *node) backUp() {
	if n.Node.Role != protocol.Validator && n.forgotten() == intact {
		n.images = append(n.images, n.Disk.Image())
	}
}

// oldImage favours the newest, which is the hardest to recognise as old.
func (n *node) oldImage() world.Image {
	r := n.cluster.Rand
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
	v.Disk.CrashAfter(spread(v.cluster.Rand, 1, 30) - 1)
	return func() {
		v.Disk.Spare()
		v.revive()
	}
}

func crashInRestart(v *node) func() {
	pick(v.cluster.Rand, v.Kill, v.Crash)()
	undo := crashAtWrite(v)
	v.revive()
	return undo
}

func raise(flag *bool) (lower func()) {
	*flag = true
	return func() { *flag = false }
}

func slowDisk(v *node) func() {
	v.Disk.SyncTime = spread(v.cluster.Rand, 20*time.Millisecond, 2*time.Second)
	return func() { v.Disk.SyncTime = v.cluster.plan.syncTime }
}

// liveSegmentBytes is all of the file of the log that is being written, and
// nothing of any other. Damage to its last record cannot be told from a torn
// write, so it may make a replica forget without a trace.
func (n *node) liveSegmentBytes(name string) int {
	segments := slices.DeleteFunc(n.files(), func(name string) bool { return !strings.HasSuffix(name, storage.SegmentSuffix) })
	if len(segments) == 0 || name != segments[len(segments)-1] {
		return 0
	}
	return n.Disk.Size(name)
}

// settledBytes is how much of a file cannot be damaged without a trace. In the
// live segment that leaves out two records, since a power cut may yet take the last.
func (n *node) settledBytes(name string) int {
	switch {
	case strings.HasSuffix(name, storage.DraftSuffix): // its damage would be forgotten in the renaming
		return 0
	case n.liveSegmentBytes(name) == 0:
		return n.Disk.Size(name)
	}
	content := n.Disk.Content(name)
	for range 2 {
		content = content[:max(0, bytes.LastIndex(content, []byte(recordStart)))]
	}
	return len(content)
}

// recordStart begins every record of a log.
const recordStart = "KLG\x01"

func (n *node) files() []string {
	return slices.DeleteFunc(n.Disk.Files(), func(name string) bool { return n.Disk.Size(name) == 0 })
}

// corrupting makes a fault that flips a bit within the first so many bytes of a
// file. Half the time the process is not restarted, and the damage is found later, if at all.
func corrupting(reach func(v *node, name string) int) func(*nemesis, []*node) func() {
	return each(func(v *node) func() {
		r, files := v.cluster.Rand, slices.DeleteFunc(v.files(), func(name string) bool { return reach(v, name) == 0 })
		if len(files) > 0 {
			name := pick(r, files...)
			offset := r.IntN(reach(v, name))
			v.cluster.tracef("corrupting byte %d of %d in %s at %s", offset, v.Disk.Size(name), name, v)
			v.Disk.Corrupt(name, offset)
			identity, _ := v.Disk.FS().Identity(name)
			v.damage = append(v.damage, damagedFile{name, identity})
		}
		if r.IntN(2) == 0 {
			return func() {}
		}
		return downAfter((*node).Kill)(v)
	})
}

// setClocksWrong makes the victims agree on a wrong time, which is the harder case.
func setClocksWrong(n *nemesis, victims []*node) func() {
	by := pick[time.Duration](n.Rand, -1, 1) * spread(n.Rand, time.Second, 100*time.Hour)
	return each(func(v *node) func() {
		v.ClockError = by
		return v.setClockRight
	})(n, victims)
}

// shiftMajority lets two replicas of a group fall behind, and then leaves them
// with just one of the three that went on, whose disk may forget meanwhile.
func shiftMajority(n *nemesis, victims []*node) func() {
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

func among(victims []*node) func(protocol.Node) bool {
	set := map[protocol.Node]bool{}
	for _, v := range victims {
		set[v.Node] = true
	}
	return func(name protocol.Node) bool { return set[name] }
}

// cutting makes a fault that cuts links by whether they lead out of a victim and into one.
func cutting(severs func(out, in bool) bool) func(*nemesis, []*node) func() {
	return func(n *nemesis, victims []*node) func() {
		victim := among(victims)
		return n.Cut(func(from, to protocol.Node) bool { return severs(victim(from), victim(to)) })
	}
}

// cutFromGroup leaves a leader in touch with all who give it work or take its orders.
func cutFromGroup(n *nemesis, victims []*node) func() {
	victim, bothWays := among(victims), n.Chance(0.5)
	return n.Cut(func(from, to protocol.Node) bool {
		return from.At(to.Site) == to && victim(from) != victim(to) && (bothWays || victim(to))
	})
}

// strandDecisions lets a coordinator's leader resolve what it can no longer log, and
// keeps the votes from its successor, while audits ask that one for the supply.
// That harms the successor too, so it spares one that has been healed for good.
func strandDecisions(n *nemesis, victims []*node) func() {
	old, targets := victims[0].Node, among(n.targets)
	heal := cutFromGroup(n, victims)
	release := n.cluster.intercept(func(_, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) == protocol.KindVotes && to != old && to.At(old.Site) == old && targets(to)
	})
	n.After(n.Between(0, time.Second), func() { n.clients.soon(n.clients.auditOnce) })
	return func() { heal(); release() }
}

// cutSomeLinks cuts the victims off from some sites, in each direction apart.
func cutSomeLinks(n *nemesis, victims []*node) func() {
	victim, outward, inward := among(victims), n.Rand.Uint32(), n.Rand.Uint32()
	if n.Chance(0.5) {
		inward = outward
	}
	return n.Cut(func(from, to protocol.Node) bool {
		return victim(from) && outward>>to.Site&1 == 1 || victim(to) && inward>>from.Site&1 == 1
	})
}

func flap(n *nemesis, victims []*node) func() {
	victim, period := among(victims), spread(n.Rand, 20*time.Millisecond, time.Second)
	return n.Cut(func(from, to protocol.Node) bool { return n.Now()/period%2 == 0 && victim(from) != victim(to) })
}

func loseOneKind(n *nemesis, victims []*node) func() {
	victim := among(victims)
	kind := pick(n.Rand, protocol.KindRaftLog, protocol.KindRaftLog, protocol.KindRaftBulk, protocol.KindOrders,
		protocol.KindVotes, protocol.KindAnswers, protocol.KindLeading, protocol.KindAuditEnd)
	return n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) == kind && (victim(from) || victim(to))
	})
}

// holdBack keeps what the victims send, or copies of it, and delivers that long afterwards.
func holdBack(n *nemesis, victims []*node) func() {
	const maxHeld = 300
	victim, copies := among(victims), n.Chance(0.5)
	var held []func()
	release := n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		if !victim(from) || len(held) == maxHeld {
			return false
		}
		held = append(held, func() { n.Deliver(from, to, frame) })
		return !copies
	})
	return func() {
		release()
		within := n.duration()
		for _, deliver := range held {
			n.After(n.Between(0, within), deliver)
		}
	}
}
