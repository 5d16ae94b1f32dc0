package coordinator

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/coordinator/window"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/timing"
	"kestrel.example/kestrel/internal/witness/guard"
)

// This file makes every call to package window, which decides when a payment starts, and never how it ends.
// The intake offers work ([intake.enqueue]). The runner takes it ([runner.takeDue]), counts it as in
// flight ([runner.chargeWindows]), and says when each part has arrived ([runner.complete]).

// The other files only carry these.
type (
	queue         = window.Queue[*request]
	queuedPayment = window.Payment[*request]
	flight        = window.Flight
	paths         = window.Paths
)

// usualSwapBytes is the size of a swap with two inputs and two outputs.
const usualSwapBytes = 154

func newQueue(c *common) *queue {
	rated := c.Limits.RatedPerSecond * usualSwapBytes / len(c.topology.Coordinators)
	return window.New[*request](window.Config{LeastBytes: c.Limits.LeastWindowBytes, RatedPerSecond: rated, Discount: c.discount}, c.now, c.usual)
}

// noteDelays tells the windows of waits that no path has caused.
func (in *intake) noteDelays(clock statemachine.Clock) {
	in.queue.NoteSharedDelay(clock.SharedDelay)
	if !clock.Crowded {
		in.queue.Emptied()
	}
}

// noteArrival counts every copy of a payment, whether or not it joins the queue.
func (in *intake) noteArrival(swap *protocol.Swap) { in.queue.Received(swap.Bytes()) }

// load returns what the next attempt counts for in the windows. A retry's hashes go into the log as well as to the shards.
func (req *request) load() int {
	if req.retries > 0 {
		return 2 * req.swap.Bytes()
	}
	return req.swap.Bytes()
}

func (in *intake) queued(req *request) window.Payment[*request] {
	return window.Payment[*request]{Item: req, Bytes: req.load(), Paths: in.links.pathsOf(&req.swap)}
}

// enqueue queues new payments that have waited since the given time. While there is a backlog, one that wants the
// same first coin as an earlier one counts as younger by [Limits.StallAfter]. It could only be voted busy, and a flood of such would delay all others.
func (in *intake) enqueue(since time.Duration, fresh []window.Payment[*request]) {
	if !in.queue.Holding() || len(in.wanted) > in.Limits.Payments {
		in.wanted = nil
		in.queue.Add(since, fresh)
		return
	}
	if in.wanted == nil {
		in.wanted = map[uint64]bool{}
	}
	var rivals []window.Payment[*request]
	fresh = slices.DeleteFunc(fresh, func(p window.Payment[*request]) bool {
		coin := binary.LittleEndian.Uint64(p.Item.swap.Inputs[0][:])
		rival := in.wanted[coin]
		if rival {
			rivals = append(rivals, p)
		}
		in.wanted[coin] = true
		return rival
	})
	in.queue.Add(since, fresh)
	in.queue.Add(since+in.Limits.StallAfter, rivals)
}

// pathsOf returns the paths to the shards that a swap is now thought to touch.
func (l *links) pathsOf(swap *protocol.Swap) (paths window.Paths) {
	for _, hashes := range [2][]protocol.Hash{swap.Inputs, swap.Outputs} {
		for i := range hashes {
			paths |= window.Shard(l.locator.ShardOf(&hashes[i]))
		}
	}
	return paths
}

// takeDue returns the retries that start now, by rank, and the first attempts. Retries wait for no window,
// since they hold reservations. A predecessor's first attempts hold none and may be many, as may payments that have long been blocked. So those go to the head of the queue.
func (rn *runner) takeDue(wall time.Duration, busy window.Paths) [2][]*request {
	var retries []*request
	var unreserved []window.Payment[*request]
	for _, req := range rn.resting.take(rn.now, rn.links.touchesStalled) {
		if req.unreserved {
			req.unreserved, unreserved = false, append(unreserved, rn.intake.queued(req))
		} else {
			retries = append(retries, req)
		}
	}
	rn.intake.queue.AddFirst(rn.now, unreserved)
	first := slices.DeleteFunc(rn.intake.queue.Take(rn.now, wall, busy), func(req *request) bool {
		if req.retries > 0 {
			retries = append(retries, req)
		}
		return req.retries > 0
	})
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
		case req.retries > 0:
			req.unreserved, retries = true, append(retries, req)
		default:
			in.tell(req, protocol.ShardStalled)
			in.remove(req)
		}
		return true
	})
	return retries
}

// chargeWindows counts a new batch as in flight through the log, and to each of its shards.
func (rn *runner) chargeWindows(r *run) {
	total := 0
	for i := range r.attempts {
		total += r.attempts[i].request.load()
	}
	r.flight.Set(rn.intake.queue.Launch(rn.now, window.Log, total))
	for _, p := range r.participants {
		for _, i := range p.attemptOf {
			p.load += r.attempts[i].request.load()
		}
		p.flight.Set(rn.intake.queue.Launch(rn.now, window.Shard(p.shard), p.load))
	}
}

// tellSuccessor puts in an Admit what the next leader's windows begin with.
func (rn *runner) tellSuccessor(a *admit) {
	a.usual, a.discount = min(rn.intake.queue.Usual(), math.MaxInt32), min(rn.intake.queue.Discount(), math.MaxInt32)
}

// complete frees a window's room, once the log has applied a batch's Admit, or a shard has voted on it.
func (rn *runner) complete(f flight) { rn.intake.queue.Land(rn.now, f) }

// resendLost repeats the orders that are thought to be lost, oldest first, and a little faster than the usual load.
// Sent all at once they would make a shard's new leader late. It returns the shards that still have some to come.
func (rn *runner) resendLost() (busy window.Paths) {
	repeated := false
	perSecond := max(rn.intake.queue.Usual()*3/2, rn.Limits.LeastWindowBytes*int(time.Second/resendAhead))
	for _, r := range rn.runs {
		for _, p := range r.participants {
			p.lost = p.lost && !p.answered()
			switch k := &rn.links.byShard[p.shard]; {
			case !p.lost:
			case k.resentUntil > rn.now+resendAhead:
				busy |= window.Shard(p.shard)
			default:
				if p.askedAt < k.ledSince {
					p.askedAt = rn.now
				}
				if !p.voted {
					k.resentUntil = max(k.resentUntil, rn.now) + time.Duration(p.load)*time.Second/time.Duration(perSecond)
				} else if r.decided() {
					r.resolveAll(p)
				}
				p.lost, repeated = false, repeated || p.resends > 0
				p.check()
				p.prepareSum.Check(guard.Deep(&p.Prepare))
				rn.links.send(p)
			}
		}
	}
	if repeated {
		rn.links.serial++ // so that later orders follow, whose answer will show if these are lost too
	}
	return busy
}

func (in *intake) anyQueued() bool { return !in.queue.Empty() }

// hasBacklog reports whether the windows are holding payments back.
func (in *intake) hasBacklog() bool { return in.queue.Holding() }

// backlog returns the age of the oldest payment that has to wait, and the age from which enough do to keep us busy. Those that wait for
// the processor count too, or validators would send them again, and the copies would wait in the same line.
func (in *intake) backlog() (age, supplied time.Duration) {
	if crowded := in.queue.Crowded(); crowded > 0 {
		age = max(in.queue.Backlog(in.now), in.latestAge+min(crowded, timing.GiveUp))
		return age, age
	}
	return in.queue.Backlog(in.now), in.queue.Supplied(in.now)
}

// shortfall reports whether the group has fallen far short of its rating, and which shards held it back.
func (in *intake) shortfall() (shards protocol.ShardSet, fellShort bool) {
	short := in.queue.Short()
	for shard := range uint16(len(in.links.byShard)) {
		if short&window.Shard(shard) != 0 {
			shards |= protocol.ShardSetOf(shard)
		}
	}
	return shards, short != 0
}

func (in *intake) queueSum() guard.Sum { return in.queue.Sum() }
