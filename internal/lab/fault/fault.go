// Package fault names the faults under which Kestrel is tested, and says how
// severe each one is. The benchmark, the chaos test, the simulator and the
// documents all use these names.
//
// The package only describes faults. Package inject makes them happen to real
// processes, and the simulator makes them happen to simulated ones.
package fault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A Kind is the name of one kind of fault.
type Kind string

// Every payment must settle in under two seconds through each of these faults and
// through its end. "The leader" is the machine that leads most groups. On one
// machine it is the replicas of the site that leads most.
const (
	TwoSites      Kind = "two-sites"      // The two sites that lead most vanish silently, and later return with their disks.
	Wipe          Kind = "wipe"           // One site loses its disks, and rebuilds.
	CutOff        Kind = "cut-off"        // The site that leads most cannot reach the others, but providers still reach it.
	Late          Kind = "late"           // All that the leader sends takes 300 ms longer.
	Thin          Kind = "thin"           // The leader can send a quarter of what it needs to.
	Mute          Kind = "mute"           // The leader sends nothing for 1.3 s in every 5.
	BlackHole     Kind = "black-hole"     // The leader's large packets vanish, and its small ones arrive.
	Stutter       Kind = "stutter"        // The leader is stopped for 90 ms in every 100.
	SlowValidator Kind = "slow-validator" // One validator is stopped for 90 ms in every 100.
	Starved       Kind = "starved"        // The leader shares its cores with eight busy loops a core.
	SlowDisk      Kind = "slow-disk"      // The leader's disk does 20 operations a second.
	Leaky         Kind = "leaky"          // The leader loses 5% of its packets.
)

// These faults strike only part of a site, and so leave leaders at two sites. For them each site
// has two machines: one runs the nodes whose groups have even numbers, and the other the rest.
const (
	LateMachine   Kind = "late-machine"    // [Late], for one machine of the site that leads most.
	ThinMachine   Kind = "thin-machine"    // [Thin], likewise.
	CutOffMachine Kind = "cut-off-machine" // [CutOff], likewise. It cannot reach its own site's other machine either.
	PartialCut    Kind = "partial-cut"     // Of the two sites that lead most, one is cut off from one machine at every other site, and the second from the other machine.
)

// BusyHost is other work that takes a fifth of the cores, which all the nodes share.
const BusyHost Kind = "busy-host"

// BusyShare is the share of the cores that [BusyHost] takes.
const BusyShare = 0.2

// A Machine is one of a site's two machines.
type Machine uint16

// MachineOf returns the machine that a run with a seed strikes. Seeds take the two in turn, if both run a replica.
func MachineOf(seed uint64, layout protocol.Layout) Machine {
	return Machine(seed % uint64(min(max(layout.Coordinators, layout.Shards), 2)))
}

// Runs reports whether a node is on this machine of its site.
func (m Machine) Runs(node protocol.Node) bool { return Machine(node.Group%2) == m }

// Machines sorts nodes by the site and machine that run them, and leaves out a machine that runs none.
func Machines(nodes []protocol.Node) (machines [][]protocol.Node) {
	for site := range protocol.Site(protocol.Sites) {
		for machine := range Machine(2) {
			if run := slices.DeleteFunc(slices.Clone(nodes), func(n protocol.Node) bool { return n.Site != site || !machine.Runs(n) }); len(run) > 0 {
				machines = append(machines, run)
			}
		}
	}
	return machines
}

// CutsPartly reports whether [PartialCut] at two sites parts two nodes. The first site is cut off from m.
func (m Machine) CutsPartly(first, second protocol.Site, a, b protocol.Node) bool {
	cuts := func(at, other protocol.Node) bool {
		return at.Site == first && m.Runs(other) || at.Site == second && !m.Runs(other)
	}
	return a.Site != b.Site && a.Role != protocol.Provider && b.Role != protocol.Provider && (cuts(a, b) || cuts(b, a))
}

// These faults test whether the cluster recovers by itself. Under them, one payment in ten
// waits for another's confirmation, and clients keep every payment until it expires.
const (
	Burst      Kind = "burst"       // Nothing fails. For one second, seven times the usual load comes due.
	Noisy      Kind = "noisy"       // Every node is stopped for 50 to 250 ms, at random, about once in 1.5 s.
	OnePort    Kind = "one-port"    // The leader cannot reach one shard, which everyone else can.
	Outage     Kind = "outage"      // Three sites are frozen, and then wake. Each provider's link carries 2.5 times its usual traffic.
	LateReturn Kind = "late-return" // Two sites lose power. A minute later a third does, and five seconds after that the two start again.
)

// These faults leave the cluster with less than it needs, as shared hosts and busy days do. To be robbed
// is to have every node stopped for 20 ms in every 40. Clients keep every payment until it expires.
const (
	Robbed         Kind = "robbed"           // The leader is robbed.
	RobbedTwoSites Kind = "robbed-two-sites" // [TwoSites], while the machine that will then lead most is robbed.
	RobbedSome     Kind = "robbed-some"      // One machine in ten is robbed, and at least one. They are drawn afresh every 10 s.
	Overload       Kind = "overload"         // Three times the rate comes due.
	HalfCores      Kind = "half-cores"       // Every machine loses half its cores.
	Flood          Kind = "flood"            // One more provider, which has no limit, sends three times what all the others do.
)

// The figures of the faults in [Scarcity].
const (
	// OverloadFactor is the multiple of the usual load that comes due under [Overload], and that one provider sends under [Flood].
	OverloadFactor = 3
	// Those faults are judged over ScarcityLength. [Overload] lasts LongScarcityLength, and so does [RobbedSome], few of whose draws fall on a leader.
	ScarcityLength, LongScarcityLength = 20 * time.Second, time.Minute
	// RedrawEvery is how long the same machines are robbed under [RobbedSome].
	RedrawEvery = 10 * time.Second
)

// The bounds under the faults in [Scarcity].
const (
	// No payment may wait longer under [Robbed] or [RobbedSome], and none but the flood's own under [Flood].
	RobbedWait, FloodWait = 1200 * time.Millisecond, time.Second
	// LeastShare is how much of the most that it could settle a cluster must, under [Overload] and [HalfCores] and until their backlog is gone.
	LeastShare = 0.9
	// MostChecks is how often, on average, a confirmed payment may be verified, and how often stamped.
	MostChecks = 1.15
)

// DrawRobbed chooses which of so many machines are robbed next under [RobbedSome].
func DrawRobbed(rng *rand.Rand, machines int) []int { return rng.Perm(machines)[:max(machines/10, 1)] }

// These faults test that answers stay right. Their victim is any node or any site.
const (
	Kill             Kind = "kill"              // The victim is killed, and its peers see its connections close.
	Vanish           Kind = "vanish"            // The victim loses power, and its peers see nothing.
	Stop             Kind = "stop"              // The victim is asked to hand over and exit.
	Pause            Kind = "pause"             // The victim is frozen.
	Isolate          Kind = "isolate"           // Nothing reaches the victim or leaves it, not even for providers.
	DropSent         Kind = "drop-sent"         // Nothing leaves the victim.
	DropReceived     Kind = "drop-received"     // Nothing reaches the victim.
	CutLink          Kind = "cut-link"          // What the victim sends to one other site is lost.
	Flap             Kind = "flap"              // The victim is isolated and healed about as fast as a failure is detected.
	LoseReplies      Kind = "lose-replies"      // Payments reach the victim's site, and its answers are destroyed.
	BreakConnections Kind = "break-connections" // The victim's connections are reset again and again.
	Damage           Kind = "damage"            // A file on the victim's disk is changed, cut short or removed.
	RestoreBackup    Kind = "restore-backup"    // The victim's files are replaced with older copies.
	RollBack         Kind = "roll-back"         // The victim's disk returns to an earlier state without a trace.
)

// OnOneMachine lists the timed faults that need no separate machines.
var OnOneMachine = []Kind{TwoSites, Wipe, CutOff, Late, Thin, Mute, BlackHole, Stutter, SlowValidator}

// Timed lists the twelve faults through which the two seconds are promised.
var Timed = slices.Concat(OnOneMachine, []Kind{Starved, SlowDisk, Leaky})

// OfAMachine lists the faults that strike one machine of the leading site.
var OfAMachine = []Kind{LateMachine, ThinMachine, CutOffMachine}

// OfPartOfASite lists those, and [PartialCut].
var OfPartOfASite = append(slices.Clone(OfAMachine), PartialCut)

// Recovery lists the five faults that test whether the cluster recovers by itself.
var Recovery = []Kind{Burst, Noisy, OnePort, Outage, LateReturn}

// Scarcity lists the faults that leave the cluster with less than it needs.
var Scarcity = []Kind{Robbed, RobbedTwoSites, RobbedSome, Overload, HalfCores, Flood}

// Sites returns how many sites a fault of this kind is aimed at.
func (k Kind) Sites() int {
	switch k {
	case TwoSites, PartialCut:
		return 2
	case Outage, LateReturn, RobbedTwoSites:
		return 3
	}
	return 1
}

// The figures of the faults in [Recovery].
const (
	// DependentShare is the share of payments that wait for another's confirmation.
	DependentShare = 0.1

	// A [Burst] brings BurstFactor times the usual load, for BurstLength.
	BurstFactor, BurstLength = 7, time.Second

	// OutageLinkFactor is what a provider's link can carry under [Outage] and after it,
	// as a multiple of its usual traffic.
	OutageLinkFactor = 2.5

	// Under [LateReturn] the third site loses power ThirdSiteAfter the first two,
	// which start again ReturnAfter that. The third stays away until the fault ends.
	ThirdSiteAfter, ReturnAfter = time.Minute, 5 * time.Second
)

// Noise draws for how long a node runs under [Noisy], and for how long it is then stopped.
// Each node draws its own. It always runs for a while, so that two stops never join.
func (f Fault) Noise(rng *rand.Rand) (running, stopped time.Duration) {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(rng.Int64N(int64(most-least)))
	}
	return between(350*time.Millisecond, 2350*time.Millisecond), f.scale(between(50*time.Millisecond, 250*time.Millisecond))
}

// LargePacketBytes is the size above which [BlackHole] loses a packet.
const LargePacketBytes = 1400

// A Fault is a kind of fault at some severity.
type Fault struct {
	Kind Kind
	// Severity is above 0 and at most 1. At 1 the fault is as its kind describes
	// it. Kinds that have no figure, such as [Wipe], ignore it.
	Severity float64
}

// Full returns a fault at full severity.
func Full(kind Kind) Fault { return Fault{kind, 1} }

func (f Fault) String() string {
	if f.Severity == 1 {
		return string(f.Kind)
	}
	return fmt.Sprintf("%s (severity %.2f)", f.Kind, f.Severity)
}

// Delay returns how much longer everything takes under [Late].
func (f Fault) Delay() time.Duration { return f.scale(300 * time.Millisecond) }

// Capacity returns the share of what it needs to send that the leader can send under [Thin].
func (f Fault) Capacity() float64 { return 1 - 0.75*f.Severity }

// Cycle returns for how long in each period the victim is silent under [Mute], or
// stopped under [Stutter] and [SlowValidator] or while it is robbed.
func (f Fault) Cycle() (out, period time.Duration) {
	switch f.Kind {
	case Mute:
		return f.scale(1300 * time.Millisecond), 5 * time.Second
	case Robbed, RobbedTwoSites, RobbedSome:
		return f.scale(20 * time.Millisecond), 40 * time.Millisecond
	}
	return f.scale(90 * time.Millisecond), 100 * time.Millisecond
}

// BusyLoops returns how many busy loops share each core under [Starved].
func (f Fault) BusyLoops() float64 { return 8 * f.Severity }

// DiskOperation returns how long each operation takes under [SlowDisk].
func (f Fault) DiskOperation() time.Duration { return f.scale(time.Second / 20) }

// Loss returns the share of packets that is lost under [Leaky].
func (f Fault) Loss() float64 { return 0.05 * f.Severity }

func (f Fault) scale(full time.Duration) time.Duration {
	return time.Duration(float64(full) * f.Severity)
}

// Random returns a source of faults of the given kinds. It deals them in shuffled
// rounds, each of which has every kind once at full severity and once at a random one.
func Random(rng *rand.Rand, kinds []Kind) (next func() Fault) {
	var round []Fault
	return func() (f Fault) {
		if len(round) == 0 {
			for _, kind := range kinds {
				round = append(round, Full(kind), Fault{kind, 1 - rng.Float64()})
			}
			rng.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		}
		f, round = round[0], round[1:]
		return f
	}
}
