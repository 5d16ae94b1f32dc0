package route_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/route"
)

// A rig is the route to one group, whose replicas answer probes after a round trip.
type rig struct {
	*route.Table
	now, roundTrip time.Duration
	answers        map[protocol.Site]protocol.Leading // of the replicas that can be reached
	inFlight       []probe
	changes        int
}

type probe struct {
	to  protocol.Site
	due time.Duration
}

func newRig(answers map[protocol.Site]protocol.Leading) *rig {
	r := &rig{Table: route.NewTable(protocol.Coordinator, 0), roundTrip: 80 * time.Millisecond, answers: answers}
	r.hear(1, protocol.Leading{Site: 1, Term: 5})
	r.changes = 0
	return r
}

func (r *rig) hear(from protocol.Site, m protocol.Leading) {
	if r.Learn(r.now, protocol.Node{Role: protocol.Coordinator, Site: from}, &m) {
		r.changes++
	}
}

// wait awaits an answer that does not come, and returns for how long the group was out of reach.
func (r *rig) wait(d time.Duration, waiting bool) (outOfReach time.Duration) {
	for end := r.now + d; r.now < end; r.now += route.WatchInterval {
		for ; len(r.inFlight) > 0 && r.inFlight[0].due <= r.now; r.inFlight = r.inFlight[1:] {
			if m, ok := r.answers[r.inFlight[0].to]; ok {
				r.hear(r.inFlight[0].to, m)
			}
		}
		r.Watch(r.now, 0, waiting, func(to protocol.Node, _ protocol.Message) {
			r.inFlight = append(r.inFlight, probe{to.Site, r.now + r.roundTrip})
		})
		if r.OutOfReach(0) {
			outOfReach += route.WatchInterval
		}
	}
	return outOfReach
}

func TestBacklogGoesOnceToTheWinnerOfASplitVote(t *testing.T) {
	r := newRig(nil)
	r.hear(2, protocol.Leading{Site: 2, Term: 6, Candidate: true})
	r.hear(3, protocol.Leading{Site: 3, Term: 6, Candidate: true})
	r.hear(3, protocol.Leading{Site: 3, Term: 6})
	r.hear(2, protocol.Leading{Site: 2, Term: 6, Candidate: true})
	r.hear(3, protocol.Leading{Site: 3, Term: 6})
	if site := r.To(0).Site; site != 3 || r.changes != 2 {
		t.Errorf("the route leads to %s after %d changes", site, r.changes)
	}
}

func TestCandidateThatNeverWinsIsLeft(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 1: {Site: 1, Term: 5}, 2: {Site: 2}})
	r.hear(2, protocol.Leading{Site: 2, Term: 6, Candidate: true})
	r.wait(time.Second, true)
	if site := r.To(0).Site; site != 1 || r.changes != 2 {
		t.Errorf("the route leads to %s after %d changes", site, r.changes)
	}
}

func TestGroupIsOutOfReachUntilAMajorityAnswers(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 1: {Site: 1, Term: 5}})
	r.wait(600*time.Millisecond, true)
	if out := r.wait(time.Minute, false); out != time.Minute {
		t.Errorf("with two replicas it was out of reach for only %v", out)
	}
	r.answers[4] = protocol.Leading{}
	if out := r.wait(time.Minute, true); out > 300*time.Millisecond {
		t.Errorf("with three it stayed out of reach for %v", out)
	}
}

// Otherwise every retry would be refused before its answer could come.
func TestSlowLinksPutAGroupOutOfReachOnlyOnce(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 1: {Site: 1, Term: 5}, 2: {}})
	r.roundTrip = 2 * time.Second
	r.wait(2500*time.Millisecond, true)
	r.wait(3*time.Second, false)
	if out := r.wait(3*time.Second, true); out > 0 {
		t.Errorf("it was out of reach for %v more", out)
	}
}

// A validator that is short of processor time reads no frame for a while, not even one from its own site.
func TestASilenceOfTheOwnSiteTooIsNotAtOnceTakenForACut(t *testing.T) {
	r := newRig(nil)
	if out := r.wait(800*time.Millisecond, true); out > 0 {
		t.Errorf("the group was out of reach for %v", out)
	}
	if r.wait(200*time.Millisecond, true); !r.OutOfReach(0) {
		t.Error("after a second the group is still in reach")
	}
	cut := newRig(map[protocol.Site]protocol.Leading{0: {}})
	if cut.wait(550*time.Millisecond, true); !cut.OutOfReach(0) {
		t.Error("a site that is cut off has not noticed")
	}
}

// Bug 106. The validator's own loop stands still, so it has sent no probe.
func TestAStallOfOurOwnIsNotTakenForACut(t *testing.T) {
	r := newRig(nil)
	r.wait(100*time.Millisecond, true)
	r.now += 2 * time.Second
	if out := r.wait(400*time.Millisecond, true); out > 0 {
		t.Errorf("the group was out of reach for %v", out)
	}
	if r.wait(200*time.Millisecond, true); !r.OutOfReach(0) {
		t.Error("the probes after the stall had no answer, and the group is still in reach")
	}
}
