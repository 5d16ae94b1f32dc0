package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Bug 6900. The usual rate here is perSecond payments, and each call has perCall.
const perSecond, perCall = 1000, 10

// A storm is a bench that notes which payments reach the latest leader.
type storm struct {
	*bench
	term      uint64
	made, got []protocol.Swap
}

func newStorm(t *testing.T, unanswered int) *storm {
	s := &storm{bench: newBench(t), term: 1}
	s.d.SetLimits(dispatch.Limits{LeastBytesPerSecond: perSecond * swap.Bytes()})
	s.Filter = func(_, to protocol.Node, frame []byte) bool {
		switch m, _ := protocol.Decode(frame); m := m.(type) {
		case *protocol.Submit:
			s.got = append(s.got, m.Swaps...)
		case *protocol.Probe:
			s.hear(to, &protocol.Leading{Site: s.leader().Site, Term: s.term})
		}
		return to == s.host.Node
	}
	s.add(unanswered)
	s.Run(timing.Tick)
	return s
}

func (s *storm) leader() protocol.Node {
	return protocol.Node{Role: protocol.Coordinator, Site: protocol.Site((s.term - 1) % protocol.Sites)}
}

func (s *storm) add(payments int) {
	for range payments / perCall {
		swaps := slices.Repeat([]protocol.Swap{swap}, perCall)
		for i := range swaps {
			n := len(s.made) + i
			swaps[i].Tag[4], swaps[i].Tag[5], swaps[i].Tag[6] = byte(n), byte(n>>8), byte(n>>16)
		}
		s.made = append(s.made, swaps...)
		s.host.Do(func() { s.d.Submit(swaps, func(int, protocol.Answer) { s.replies++ }, nil) })
		s.Run(time.Microsecond) // so that no two calls have the same age
	}
}

func (s *storm) elect() {
	s.term, s.got = s.term+1, nil
	s.hear(s.leader(), &protocol.Leading{Site: s.leader().Site, Term: s.term})
	s.Run(time.Millisecond)
}

func (s *storm) confirm(swaps []protocol.Swap) {
	answers := new(protocol.Answers)
	for _, p := range swaps {
		answers.Replies = append(answers.Replies, p.Reply(protocol.Confirmed))
	}
	s.hear(s.leader(), answers)
	s.Run(time.Millisecond)
}

// requireOldest allows for one tick and one call.
func (s *storm) requireOldest(t *testing.T, when string, want int) {
	t.Helper()
	inOrder := slices.EqualFunc(s.got, s.made[:min(len(s.got), len(s.made))], func(a, b protocol.Swap) bool { return a.Tag == b.Tag })
	if slack := perSecond/20 + perCall; !inOrder || len(s.got) < want-slack || len(s.got) > want+slack {
		t.Fatalf("%s the leader has %d payments, and should have %d; they are the oldest: %t", when, len(s.got), want, inOrder)
	}
}

func TestALongBacklogFollowsAtTheUsualRateAndAsTheLeaderAnswers(t *testing.T) {
	s := newStorm(t, 3000)
	s.elect()
	s.requireOldest(t, "at once", 750)
	s.add(100)
	s.Run(timing.Failover / 2)
	s.requireOldest(t, "after half a second", 1250)
	s.confirm(s.made[:500])
	s.requireOldest(t, "after 500 answers", 2250)
	s.confirm(s.made[500:1000])
	if s.requireOldest(t, "after 500 more", 3100); len(s.got) != len(s.made) || s.d.Credit() == 0 {
		t.Errorf("%d of %d payments were sent, and there is credit for %d", len(s.got), len(s.made), s.d.Credit())
	}
}

func TestALeaderWhosePredecessorNeverGotTheBacklogIsSentHalfAsMuch(t *testing.T) {
	s := newStorm(t, 3000)
	s.elect()
	s.elect()
	s.requireOldest(t, "at once", 375)
}

func TestTheUsualRateIsTheRatedOneOrWhatHasBeenAnswered(t *testing.T) {
	s := newStorm(t, 5000)
	s.d.SetLimits(dispatch.Limits{RatedPerSecond: protocol.Majority * 4000 * swap.Bytes() / protocol.UsualSwapBytes, LeastBytesPerSecond: 1})
	if s.elect(); len(s.got) < 2900 || len(s.got) > 3300 {
		t.Errorf("at a rated 4,000 a second, %d were sent at once", len(s.got))
	}

	s = newStorm(t, 0)
	for range 10 * time.Second / timing.Tick {
		s.add(200)
		s.Run(timing.Tick)
		s.confirm(s.made[len(s.made)-200:])
	}
	s.add(5000)
	s.Run(timing.Tick)
	if s.elect(); len(s.got) < 2600 || len(s.got) > 3300 {
		t.Errorf("after about 4,000 answers a second, %d were sent at once", len(s.got))
	}
}

// Each leader grants any amount, and answers nothing. Ten times the usual rate is offered.
func TestElectionsDoNotLetTheUnansweredPaymentsGrow(t *testing.T) {
	s := newStorm(t, 0)
	for range 9 {
		s.elect()
		s.hear(s.leader(), &protocol.Answers{Credit: 1 << 30})
		for range 6 {
			s.add(min(s.d.Credit(), 10*perSecond/20))
			s.Run(timing.Tick)
		}
	}
	if firstTerm := 3 * perSecond; len(s.made) != firstTerm || s.replies > 0 {
		t.Errorf("%d payments were let in, and %d given up", len(s.made), s.replies)
	}
}

func TestAPaymentThatIsOwedIsStillGivenUpInTime(t *testing.T) {
	s := newStorm(t, 10_000)
	s.elect()
	if s.Run(timing.GiveUp + 2*timing.Tick); s.replies != len(s.made) || len(s.got) > 4*perSecond || s.d.Credit() == 0 {
		t.Errorf("%d payments had replies, %d were sent, and there is credit for %d", s.replies, len(s.got), s.d.Credit())
	}
}
