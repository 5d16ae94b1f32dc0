package route_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/route"
)

// Each test here fails without one rule of the table.

var leader = protocol.Leading{Site: 1, Term: 5}

func at(site protocol.Site) protocol.Node {
	return protocol.Node{Role: protocol.Coordinator, Site: site}
}

// work awaits answers that keep coming from one site.
func (r *rig) work(d time.Duration, from protocol.Site) {
	for range d / route.WatchInterval {
		r.Heard(r.now, at(from))
		r.wait(route.WatchInterval, true)
	}
}

func (r *rig) expectRoute(t *testing.T, want protocol.Site, when string) {
	t.Helper()
	if got := r.To(0).Site; got != want {
		t.Errorf("%s the route leads to %s, want %s", when, got, want)
	}
}

func TestADeposedLeaderDoesNotTakeTheRouteBack(t *testing.T) {
	r := newRig(nil)
	r.hear(3, protocol.Leading{Site: 3, Term: 4})
	r.expectRoute(t, 1, "after word of an older term")
}

func TestAFollowerCarriesTheTrafficOnlyWhileTheDirectWayIsCut(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 2: leader, 3: {}})
	r.wait(time.Second, true)
	r.expectRoute(t, 2, "with the leader cut off")
	r.answers[1] = leader
	r.work(time.Second, 2)
	r.expectRoute(t, 1, "once the cut has healed")
}

func TestALeaderThatAnswersProbesIsNotGoneRound(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: leader, 1: leader, 2: leader})
	if r.wait(5*time.Second, true); r.changes > 0 {
		t.Errorf("the route changed %d times, and each change has all requests sent again", r.changes)
	}
}

func TestAnswersFromAFollowerDoNotVouchForTheWayToTheLeader(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 2: leader, 3: {}})
	r.work(time.Second, 0)
	r.expectRoute(t, 2, "with the leader cut off")
}

func TestOnlyAnUnknownLeaderIsLookedForAtOnce(t *testing.T) {
	r := newRig(nil)
	r.wait(time.Minute, false)
	if r.wait(route.WatchInterval, true); len(r.inFlight) > 0 || r.OutOfReach(0) {
		t.Error("a quiet minute was taken for the group's silence")
	}
	r.Table = route.NewTable(protocol.Coordinator, 0)
	if r.wait(route.WatchInterval, true); len(r.inFlight) == 0 {
		t.Error("a new table does not look for the leader")
	}
}

// Answers are lost at the leader's site and at site 0, and probes are not.
func TestFollowersAreTriedInTurnWhileAPromptLeaderAnswersOnlyProbes(t *testing.T) {
	prompt := protocol.Leading{Site: 1, Term: 5, Prompt: true}
	r := newRig(map[protocol.Site]protocol.Leading{0: prompt, 1: prompt, 2: prompt})
	r.wait(2800*time.Millisecond, true)
	r.expectRoute(t, 2, "after two ways have been mute")
	r.work(2*time.Second, 2)
	r.expectRoute(t, 2, "while its answers come")
	r.work(time.Second, 2)
	r.expectRoute(t, 1, "once the direct way is due another try")
}

// Its backlog is about to drain, which is the worst time to relay it.
func TestALeaderThatWasHeldUpHasTimeToAnswer(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: leader, 1: leader, 2: leader})
	r.wait(5*time.Second, true)
	for site := range r.answers {
		r.answers[site] = protocol.Leading{Site: 1, Term: 5, Prompt: true}
	}
	r.wait(time.Second/2, true)
	r.expectRoute(t, 1, "half a second later")
}

func TestOnlyALeaderThatHasNoExcuseAndAnswersNothingIsBlamed(t *testing.T) {
	prompt := protocol.Leading{Site: 1, Term: 5, Prompt: true}
	r := newRig(map[protocol.Site]protocol.Leading{0: leader, 1: leader, 2: leader})
	expect := func(want bool, when string) {
		t.Helper()
		if r.Unanswered(r.now, 0) != want {
			t.Errorf("%s, blame is not %t", when, want)
		}
	}
	r.wait(5*time.Second, true)
	expect(false, "while it is held up")
	r.answers = map[protocol.Site]protocol.Leading{0: prompt, 1: prompt, 2: prompt}
	r.work(5*time.Second, 1)
	expect(false, "while it answers something")
	r.wait(2200*time.Millisecond, true)
	expect(true, "after two ways have been mute")
	r.hear(2, protocol.Leading{Site: 2, Term: 6})
	r.answers = nil
	r.wait(5*time.Second, true)
	expect(false, "while the group is out of reach")
}

func TestALeaderThatAnswersOnlyByWayOfAFollowerIsBlamed(t *testing.T) {
	prompt := protocol.Leading{Site: 1, Term: 5, Prompt: true}
	r := newRig(map[protocol.Site]protocol.Leading{0: prompt, 1: prompt, 2: prompt})
	r.wait(1400*time.Millisecond, true)
	if r.work(time.Second, r.To(0).Site); !r.Unanswered(r.now, 0) {
		t.Error("it is not")
	}
	if r.hear(2, protocol.Leading{Site: 2, Term: 6}); r.Unanswered(r.now, 0) {
		t.Error("so is its successor")
	}
}

// Over a slow link the way changes faster than the answers come back.
func TestAnAnswerByAnEarlierWaySparesTheLeader(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {}, 2: {}, 3: {}})
	if r.work(5*time.Second, 3); r.Unanswered(r.now, 0) {
		t.Error("it was blamed")
	}
}

func TestAWaitIsInVainOnlyWhileTheGroupKeepsSayingThatItIsOnTime(t *testing.T) {
	onTime, late := protocol.Leading{OnTime: true}, protocol.Leading{Site: 1, Term: 5}
	for name, c := range map[string]struct {
		answers map[protocol.Site]protocol.Leading
		inVain  bool
	}{
		"a follower says so":        {map[protocol.Site]protocol.Leading{2: onTime}, true},
		"its leader says otherwise": {map[protocol.Site]protocol.Leading{1: late, 2: onTime}, false},
		"it has no majority":        {map[protocol.Site]protocol.Leading{0: {}, 2: {}}, false},
		"it is silent":              {nil, false},
	} {
		r := newRig(c.answers)
		for r.now < time.Second && !r.InVain(r.now, 0, true) {
			r.wait(route.WatchInterval, true)
		}
		if (r.now < time.Second) != c.inVain || r.now < 300*time.Millisecond || r.InVain(r.now, 0, false) {
			t.Errorf("%s: the wait ended after %v", name, r.now)
		}
	}
}

// Bug 7202. A leader whose first entry is held up says for 0.3 s that it is on time.
func TestANewLeaderHasTimeToSayThatItIsLate(t *testing.T) {
	r := newRig(nil)
	r.wait(time.Second, false)
	r.hear(2, protocol.Leading{Site: 2, Term: 6, Candidate: true})
	r.InVain(r.now, 0, true)
	r.now += 500 * time.Millisecond
	began := r.now
	for ; r.now < began+time.Second; r.now += route.WatchInterval {
		if r.hear(2, protocol.Leading{Site: 2, Term: 6, OnTime: true}); r.InVain(r.now, 0, true) {
			break
		}
	}
	if took := r.now - began; took != 450*time.Millisecond {
		t.Errorf("the wait was in vain after %v", took)
	}
}
