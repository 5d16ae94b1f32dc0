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
	agreed, _, known := t.timeOf(own, slack, noAge)
	return agreed, known
}

func noAge(*Peer) time.Duration { return 0 }

func (t *Table) sentLately(p *Peer, slack time.Duration) bool {
	return p.RoundTrip > 0 && t.Heard(p, TouchTimeout+slack-p.RoundTrip)
}

// LikelyTime returns what [Table.CurrentTime], if that is known, would be had the heartbeats come this instant. Their echoes
// bound their ages, and so that time. It is our own if that is within those bounds, and else the latest that it can be.
func (t *Table) LikelyTime(own time.Time, slack time.Duration) time.Time {
	earliest, _ := t.CurrentTime(own, slack)
	latest, _, _ := t.timeOf(own, slack, func(p *Peer) time.Duration { return t.Now - p.HeardAt + p.RoundTrip })
	if own.Before(earliest) || own.After(latest) {
		return latest
	}
	return own
}

// clockOf returns the host whose clock counts for a peer's site, or nil.
func (t *Table) clockOf(p *Peer, slack time.Duration) *Peer {
	if t.sentLately(p, slack) {
		return p
	}
	if other := t.OtherHost(p.Site); t.sentLately(other, slack) { // which may have the site's vote before the map says so
		return other
	}
	return nil
}

// timeOf also returns the most that three clocks could show, whatever the absent ones do. Stopwatches never pass that, so with all five heard they change nothing.
func (t *Table) timeOf(own time.Time, slack time.Duration, age func(*Peer) time.Duration) (_ time.Time, most int64, known bool) {
	clocks := append(make([]int64, 0, protocol.Sites), own.UnixNano())
	timed := append(make([]int64, 0, protocol.Sites), max(own.UnixNano(), t.stopwatch.read(t.stamp())))
	for p := range t.Others {
		if p = t.clockOf(p, slack); p != nil {
			clocks, timed = append(clocks, p.Wall+int64(age(p))), append(timed, max(p.Wall, p.stopwatch.read(p.Stamp))+int64(age(p)))
		}
	}
	if len(clocks) < protocol.Majority {
		return time.Time{}, 0, false
	}
	slices.Sort(clocks)
	slices.Sort(timed)
	most = clocks[protocol.Sites-protocol.Majority]
	return time.Unix(0, min(timed[len(timed)-protocol.Majority], most)), most, true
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
