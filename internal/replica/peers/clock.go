package peers

import "time"

// CurrentTime is [Table.AgreedTime] by those heartbeats alone whose echoes prove that they were sent lately. One that has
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
