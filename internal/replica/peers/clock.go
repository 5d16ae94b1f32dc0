package peers

import "time"

// CurrentTime is [Table.AgreedTime] by those heartbeats alone whose echoes prove that they were sent lately. One that has
// only just been read may have waited for any length of time, in the network or while we were paused. The slack is as for [Table.Answers].
func (t *Table) CurrentTime(own time.Time, slack time.Duration) (time.Time, bool) {
	return t.timeOf(own, func(p *Peer) bool { return p.RoundTrip > 0 && t.Heard(p, TouchTimeout+slack-p.RoundTrip) })
}
