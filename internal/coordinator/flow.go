package coordinator

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/coordinator/window"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

// This file makes every call to package window, which decides when a payment starts, and never how it ends.
// The intake offers work ([intake.enqueue]). The runner takes it ([runner.takeDue]), counts it as in
// flight ([runner.chargeWindows]), and says when each part has arrived ([runner.committed], [runner.voted]).

// The other files only carry these.
type (
	queue         = window.Queue[*request]
	queuedPayment = window.Payment[*request]
	flight        = window.Flight
	pathSet       = window.Paths
)

func newQueue(c *common) *queue {
	rated := c.Limits.RatedPerSecond * protocol.UsualSwapBytes / len(c.topology.Coordinators)
	return window.New[*request](window.Config{LeastBytes: c.Limits.LeastWindowBytes, RatedPerSecond: rated}, c.now, window.Legacy{Usual: c.usual, Discount: c.discount})
}

func (in *intake) noteConditions(clock statemachine.Clock) {
	in.crowded, in.idleTrip = clock.Crowded, clock.IdleTrip
	in.queue.Note(window.Conditions{IdleTrip: clock.IdleTrip, FollowerTrip: clock.FollowerTrip, QuickestTrip: clock.QuickestTrip, Shards: len(in.topology.Shards), Crowded: clock.Crowded})
}

// load returns what the next attempt counts for in the windows. A retry's hashes go into the log as well as to the shards.
func (req *request) load() int {
	if req.retries > 0 {
		return 2 * req.swap.Bytes()
	}
	return req.swap.Bytes()
}

func (in *intake) queued(req *request) window.Payment[*request] {
	return window.Payment[*request]{Item: req, Bytes: req.load(), Paths: pathsOf(&in.links.locator.Owners, &req.swap)}
}

// A spend is eight bytes of a payment's first coin, and eight of its tag.
type spend struct{ coin, tag uint64 }

// spendSlots is how many spends are remembered. A coin that is wanted many times stays among them.
const spendSlots = 1 << 12

// enqueue queues new payments that have waited since the given time. While there is a backlog, one that wants the
// same first coin as a recent one counts as younger by [Limits.StallAfter]. It could only be voted busy, and a flood of such would delay all others.
func (in *intake) enqueue(w waiter, since time.Duration, fresh []queuedPayment) {
	if !in.queue.Holding() {
		in.queue.AddFrom(int(w), since, fresh)
		return
	}
	if in.spends == nil {
		in.spends = make([]spend, spendSlots)
	}
	var rivals []queuedPayment
	in.queue.AddFrom(int(w), since, slices.DeleteFunc(fresh, func(p queuedPayment) bool {
		next := spend{binary.LittleEndian.Uint64(p.Item.swap.Inputs[0][8:]), binary.LittleEndian.Uint64(p.Item.swap.Tag[8:])}
		last := &in.spends[next.coin%spendSlots]
		if last.coin != next.coin || last.tag == next.tag {
			*last = next
			return false
		}
		rivals = append(rivals, p)
		return true
	}))
	in.queue.Defer(since+in.Limits.StallAfter, rivals)
}

// pathsOf returns the paths to the shards that a swap touches.
func pathsOf(owners *protocol.Owners, swap *protocol.Swap) (paths window.Paths) {
	for _, hashes := range [2][]protocol.Hash{swap.Inputs, swap.Outputs} {
		for i := range hashes {
			paths |= window.Shard(owners.ShardOf(&hashes[i]))
		}
	}
	return paths
}

// takeDue returns the retries that start now, by rank, and the first attempts. Retries wait for no window,
// since they hold reservations. First attempts that a failover or a move has stranded hold none and may be many, as may payments that have long been blocked. So those go to the head of the queue.
func (rn *runner) takeDue() [2][]*request {
	var retries []*request
	var unreserved []window.Payment[*request]
	rn.resting.wake(rn.links.relocatedAt)
	for _, req := range rn.resting.take(rn.now, rn.links.touchesStalled) {
		if req.unreserved {
			req.unreserved, unreserved = false, append(unreserved, rn.intake.queued(req))
		} else {
			retries = append(retries, req)
		}
	}
	rn.intake.queue.AddFirst(rn.now, unreserved)
	first := slices.DeleteFunc(rn.intake.queue.Take(rn.now, nil), func(req *request) bool {
		if req.retries > 0 {
			retries = append(retries, req)
		}
		return req.retries > 0
	})
	rn.intake.grantCredit()
	slices.SortFunc(retries, func(a, b *request) int { return a.rank.Compare(b.rank) })
	return [2][]*request{retries, first}
}

// refuseStalled turns away the new payments that are waiting to start at a shard which has stalled, and returns the
// retries that are. Left in the queue, those would pass for a backlog, during which validators repeat nothing.
func (in *intake) refuseStalled() (retries []*request) {
	in.queue.Remove(func(req *request) bool {
		switch {
		case !in.links.touchesStalled(&req.swap):
			return false
		case req.retries > 0 || req.stranded:
			req.unreserved, retries = true, append(retries, req)
		default:
			in.tell(req, protocol.ShardStalled)
			in.remove(req)
		}
		return true
	})
	return retries
}

func (in *intake) watchQueue() { in.overflowing = in.queue.Overflowing(in.now) }

func (in *intake) touchesOverflowing(swap *protocol.Swap) bool {
	return in.overflowing != 0 && pathsOf(&in.links.locator.Owners, swap)&in.overflowing != 0
}

// chargeWindows counts a new batch as in flight through the log, and to each of its shards.
func (rn *runner) chargeWindows(r *run) {
	total, loads := 0, make([]int32, len(r.attempts))
	for i := range r.attempts {
		load := r.attempts[i].request.load()
		total, loads[i] = total+load, int32(load)
	}
	r.flight.Set(rn.intake.queue.Launch(rn.now, window.Log, total))
	for _, p := range r.participants {
		load := 0
		for _, i := range p.attemptOf {
			load += int(loads[i])
		}
		p.flight.Set(rn.intake.queue.Launch(rn.now, window.Shard(p.shard), load))
	}
}

// chargeInherited counts a predecessor's batch as in flight to its shards. Those are
// the oldest payments, and any may need another attempt. So younger ones must not take their room.
func (rn *runner) chargeInherited(r *run, b *batch) {
	for _, p := range r.participants {
		p.flight.Set(rn.intake.queue.Reserve(rn.now, window.Shard(p.shard), protocol.UsualSwapBytes*len(p.attemptOf)*b.open/len(b.refs)))
	}
}

// tellSuccessor puts in an Admit what the next leader's windows begin with.
func (rn *runner) tellSuccessor(a *admit) {
	legacy := rn.intake.queue.Legacy()
	a.usual, a.discount = min(legacy.Usual, math.MaxInt32), min(legacy.Discount, math.MaxInt32)
}

// committed frees a batch's room in the log's window.
func (rn *runner) committed(r *run) { rn.intake.queue.Committed(rn.now, r.flight.Get()) }

// voted frees its room in one shard's.
func (rn *runner) voted(p *participant) {
	rn.intake.queue.Land(rn.now, p.flight.Get(), rn.links.byShard[p.shard].queued)
}

func (in *intake) anyQueued() bool { return !in.queue.Empty() }

// hasBacklog reports whether payments are waiting for the windows, or for the processor.
func (in *intake) hasBacklog() bool { return in.queue.Holding() || in.lineTime() > timing.Tick }

// hasLongBacklog reports whether the oldest of those is late already.
func (in *intake) hasLongBacklog() bool { return in.queue.Backlog(in.now) > timing.Repeat }

// lineTime returns about how long the payments that wait for the processor will take.
func (in *intake) lineTime() time.Duration { return in.queue.TimeFor(in.crowded) }

// describeQueue returns what every answer says of the queue. The payments that wait for the
// processor count too, or validators would send them again, and the copies would wait in the same line.
// A long queue is news even to a validator that is due no answer.
func (in *intake) describeQueue() (m protocol.Answers, long bool) {
	wait, on := in.queue.Wait(in.now)
	m = protocol.Answers{Backlog: in.queue.Backlog(in.now), Full: in.shardsOn(on)}
	if wait > timing.Failover { // only validators of an earlier release, which take no credit, let it grow so long
		m.Wait = wait
	}
	if on&window.Log != 0 {
		m.Full = math.MaxUint64
	}
	if line := in.lineTime(); line > timing.Tick {
		m.Backlog = max(m.Backlog, in.latestAge+min(line, timing.GiveUp))
	}
	return m, wait > timing.Repeat
}

func (in *intake) shardsOn(paths window.Paths) (shards protocol.ShardSet) {
	for shard := uint16(0); paths != 0 && int(shard) < len(in.links.byShard); shard++ {
		if paths&window.Shard(shard) != 0 {
			shards |= protocol.ShardSetOf(shard)
		}
	}
	return shards
}
