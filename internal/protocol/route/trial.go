package route

import (
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// Answers to some requests say nothing of others, which may be larger or of another kind. And a request that is overdue
// may be lost, or may only be waiting, as for a coin that is locked. So a validator then sends a [protocol.Trial]
// that is like it. If no echo comes, the trial goes by way of all five replicas. One that brings the echo carries the
// traffic from then on. If none does, the followers have seen that for themselves, and tell their leader.
//
// A large trial could fill a thin link. So the first is at most a jumbo packet, and a larger one follows only if that was echoed at once.

// A trial is of one kind of request to one group.
type trial struct {
	protocol.Trial // that is under way, or zero
	kind           protocol.Kind
	largest        int           // of the frames that have been sent since a trial that stood for them was echoed
	mayBeLarge     bool          // the last one was small, and was echoed at once
	since          time.Duration // when it began, or else when the last one passed
	timer          pace.Timer
}

// wanted returns the size of a trial that would begin now.
func (k *trial) wanted() int {
	if k.mayBeLarge {
		return k.largest
	}
	return min(k.largest, protocol.JumboBytes)
}

// Sent notes a request that has been sent to a group, at a level.
func (t *Table) Sent(group uint16, frame []byte, level release.Level) {
	r, kind, bytes := t.route(group), protocol.KindOf(frame), min(len(frame), protocol.MaxTrialBytes(level))
	for i := range r.kinds {
		if k := &r.kinds[i]; k.kind == kind {
			k.largest = max(k.largest, bytes)
			return
		}
	}
	r.kinds = append(r.kinds, trial{kind: kind, largest: bytes})
}

// Overdue notes that some request to a group has waited so long that it is being repeated or given up.
func (t *Table) Overdue(now time.Duration, group uint16) {
	r := t.route(group)
	r.tryUntil = now + timing.GiveUp + r.muteAfter() // each change of way sends the requests again, so the next may be given up unrepeated
	for i := range r.kinds {
		k := &r.kinds[i]
		if k.wanted() <= k.Bytes || k.Bytes == 0 && now-k.since < r.muteAfter() {
			continue
		}
		if k.Bytes == 0 {
			k.since, k.timer = now, pace.Timer{}
		}
		r.serial++
		k.Trial = protocol.Trial{Bytes: k.wanted(), Serial: r.serial}
	}
}

// sendTrials sends those that are due, and reports whether any has been failing.
func (t *Table) sendTrials(now time.Duration, group uint16, send func(protocol.Node, protocol.Message)) (failing bool) {
	r := t.route(group)
	// While no answer at all comes, small probes will find a way, and cost less.
	served := now-r.quietSince < r.muteAfter()
	for i := range r.kinds {
		k := &r.kinds[i]
		if now >= r.tryUntil {
			k.Trial, k.mayBeLarge = protocol.Trial{}, false
		}
		if k.Bytes == 0 {
			continue
		}
		failed := now-k.since >= r.lostAfter()
		if failing = failing || failed; !(served || r.answersProbes(now)) || !k.timer.Due(now, r.lostAfter()) {
			continue
		}
		for site := range protocol.Site(protocol.Sites) {
			if failed || site == r.via {
				send(t.To(group).At(site), k.As(k.kind))
			}
		}
	}
	return failing
}

func (r *route) answersProbes(now time.Duration) bool { return now-r.openAt < r.lostAfter() }

// echoed takes the echo of a trial. It reports whether that has come by another way, while the present one has long failed it.
func (r *route) echoed(now time.Duration, from protocol.Site, echo protocol.Trial) (better bool) {
	for i := range r.kinds {
		k := &r.kinds[i]
		if k.Bytes == 0 || k.Trial != echo {
			continue
		}
		if better = from != r.via && now-max(k.since, r.excusedAt) > r.muteAfter(); better || from == r.via {
			if k.wanted() <= k.Bytes {
				k.largest = 0
			}
			k.mayBeLarge = k.Bytes <= protocol.JumboBytes && now-k.since < r.lostAfter()
			k.Trial, k.since = protocol.Trial{}, now
		}
	}
	return better
}
