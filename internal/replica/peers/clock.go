package peers

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// CurrentTime returns the latest time that three replicas' clocks have lately reached, given our own. Two wrong clocks cannot push it ahead.
// It goes by those heartbeats alone whose echoes prove that they were sent lately. One that has
// only just been read may have waited for any length of time, in the network or while we were paused. The slack is as for [Table.Answers].
func (t *Table) CurrentTime(own time.Time, slack time.Duration) (time.Time, bool) {
	return t.timeOf(own, func(p *Peer) (int64, bool) { return p.Wall, t.sentLately(p, slack) })
}

func (t *Table) sentLately(p *Peer, slack time.Duration) bool {
	return p.RoundTrip > 0 && t.Heard(p, TouchTimeout+slack-p.RoundTrip)
}

// LikelyTime returns what [Table.CurrentTime], if that is known, would be had the heartbeats come this instant. Their echoes
// bound their ages, and so that time. It is our own if that is within those bounds, and else the latest that it can be.
func (t *Table) LikelyTime(own time.Time, slack time.Duration) time.Time {
	earliest, _ := t.CurrentTime(own, slack)
	latest, _ := t.timeOf(own, func(p *Peer) (int64, bool) {
		return p.Wall + int64(t.Now-p.HeardAt+p.RoundTrip), t.sentLately(p, slack)
	})
	if own.Before(earliest) || own.After(latest) {
		return latest
	}
	return own
}

func (t *Table) timeOf(own time.Time, read func(*Peer) (unixNano int64, counts bool)) (time.Time, bool) {
	clocks := append(make([]int64, 0, protocol.Sites), own.UnixNano())
	for p := range t.Others {
		if clock, counts := read(p); counts {
			clocks = append(clocks, clock)
		} else if clock, counts := read(t.OtherHost(p.Site)); counts { // which may have the site's vote before the map says so
			clocks = append(clocks, clock)
		}
	}
	if len(clocks) < protocol.Majority {
		return time.Time{}, false
	}
	slices.Sort(clocks)
	return time.Unix(0, clocks[len(clocks)-protocol.Majority]), true
}

// MedianTime returns what the middle one of the clocks that we hear shows by now, given our own. It is right
// while most of them are, so groups can use it to act together. It may be ahead, and so must decide no expiry.
func (t *Table) MedianTime(own time.Time) time.Time {
	clocks := append(make([]int64, 0, protocol.Sites), own.UnixNano())
	for p := range t.Others {
		if t.Heard(p, TouchTimeout) {
			clocks = append(clocks, p.Wall+int64(p.RoundTrip/2+t.Now-p.HeardAt))
		}
	}
	slices.Sort(clocks)
	return time.Unix(0, clocks[(len(clocks)-1)/2])
}
