package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Bug 751.
func TestTwoWrongClocksDoNotNameTheSiteAtWhichGroupsMeet(t *testing.T) {
	for _, wrong := range []time.Duration{meetingTime, 4 * meetingTime} {
		s, right := newRig(0), 3*meetingTime
		s.view.Wall = time.Unix(0, int64(right))
		s.says[1].Wall, s.says[2].Wall, s.says[3].Wall, s.says[4].Wall = int64(wrong), int64(right), int64(right), int64(wrong)
		s.patience.changes = 2
		s.Blame()
		if s.until(time.Second, HandOver); s.view.Own.Successor.Site() != 3 {
			t.Errorf("beside clocks at %v, the successor is at site %s", wrong, s.view.Own.Successor.Site())
		}
	}
}

// meetsAt returns the site to which a blamed leader hands over in some turn, after two changes that have not helped.
func (s *rig) meetsAt(turn time.Duration, clockErrors [protocol.Sites]time.Duration) protocol.Site {
	s.view.Wall = time.Unix(0, int64(turn*meetingTime+clockErrors[0]))
	for site, h := range s.says {
		if h != nil {
			h.Wall = int64(turn*meetingTime + clockErrors[site])
		}
	}
	s.patience.changes = 2
	s.Blame()
	s.until(time.Second, HandOver)
	return s.view.Own.Successor.Site()
}

// Bug 1340.
func TestOneWrongClockOfThreeDoesNotNameTheSiteAtWhichGroupsMeet(t *testing.T) {
	for wrong := range protocol.Majority {
		for _, by := range []time.Duration{-meetingTime, 4 * meetingTime} {
			s, clockErrors := newRig(0), [protocol.Sites]time.Duration{}
			s.says[3], s.says[4], clockErrors[wrong] = nil, nil, by
			s.pass(2 * peers.TouchTimeout)
			if site := s.meetsAt(2, clockErrors); site != 2 {
				t.Errorf("with clocks that are wrong by %v, the successor is at site %s", clockErrors, site)
			}
		}
	}
}

// Bug 1340. Each leader is kept for 4 s, so groups whose terms began at different times would move in different turns.
func TestOnSlowDisksASiteIsNamedForAsLongAsALeaderIsKept(t *testing.T) {
	for _, turn := range []time.Duration{2, 3} {
		s := newRig(0)
		for _, h := range s.says[1:] {
			h.WriteTime = 400 * ms
		}
		s.pass(time.Second)
		if site := s.meetsAt(turn, [protocol.Sites]time.Duration{}); site != 2 {
			t.Errorf("in turn %d the successor is at site %s", turn, site)
		}
	}
}
