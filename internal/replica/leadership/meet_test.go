package leadership

import (
	"testing"
	"time"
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
