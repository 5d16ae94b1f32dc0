package transport

import (
	"sync/atomic"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// TCP hides lost packets from a replica. Its log commits nearly on time, since that takes only two followers of four,
// while its connections' windows close little by little. So the transport asks the kernel how many packets it sends again.
const (
	// Each packet that is sent again adds resentWeight to a score, and each that is sent takes one off. So the score
	// rises while over 2.5% are lost, which lies between a lossy network's 1% and a faulty machine's 5%.
	resentWeight = 40
	// One look changes the score by at most resentWeight, so losses must go on for about a second to reach leakyScore.
	leakyScore = resentWeight * int(timing.Failover/watchInterval)
	// From there it must fall to soundScore, so that a path near the limit does not keep changing its name.
	soundScore = leakyScore / 2
)

// packets counts those with data that a connection has sent, and those that it had to send again. Both counts may wrap around.
type packets struct{ sent, resent int32 }

// A leak judges the paths to one site. Only the transport's watcher writes to it.
type leak struct {
	fresh int // the change of the score that this look has found
	score int
	found atomic.Bool
}

// count takes the reading of a stripe or an outlet, and brings its counts up to date.
func (l *leak) count(counted *packets, r reading) {
	if r.flowing {
		l.fresh += resentWeight*int(r.packets.resent-counted.resent) - int(r.packets.sent-counted.sent)
	}
	*counted = r.packets
}

// judgeLeaks ends a look at all stripes.
func (t *Transport) judgeLeaks() {
	for site := range protocol.Site(protocol.Sites) {
		l := &t.leaks[site]
		l.score, l.fresh = min(max(l.score+min(max(l.fresh, -resentWeight), resentWeight), 0), leakyScore), 0
		if l.score == leakyScore && !l.found.Swap(true) {
			t.config.Log.Warn("packets keep being lost on a path that is not full", "to_site", site)
		} else if l.score <= soundScore {
			l.found.Store(false)
		}
	}
}

// Leaks returns the sites to which packets keep being lost, although the path has no queue.
func (t *Transport) Leaks() (sites protocol.SiteSet) {
	for site := range protocol.Site(protocol.Sites) {
		if t.leaks[site].found.Load() {
			sites |= protocol.SetOf(site)
		}
	}
	return sites
}
