package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A leader at a faulty site blames those at sound ones, so the moves end only once all groups are led from sound sites at the same time.
// Groups that each go by their own order can miss that for long. So once two moves have not helped, the time of day names one site for all.
// That is the median of a group's clocks, so groups agree on it while most of the clocks that each hears are right.

// meetingTime is how long each site is named. It is more than a leader is kept, so that every group can get there.
const meetingTime = timing.Settle + timing.Failover/2

// Once changes have not helped for fruitlessTime, the fault is not in the leaders. Groups then skip every second turn.
const fruitlessTime = 2 * demotionTime

// meeting returns the successor of a leader that is blamed, or nil if it should stay. It is told which followers could lead, and which it would choose itself.
func (s *leader) meeting(able protocol.SiteSet, own *peers.Peer) *peers.Peer {
	v, p := s.view, s.patience
	if own == nil || p.changes < protocol.Sites-protocol.Majority || p.evicted != 0 { // see [patience.scatters]
		return own
	}
	turn := uint64(v.MedianTime(v.Wall).UnixNano() / meetingTime.Nanoseconds())
	for turn -= turn % s.turnsAtOneSite(); ; turn++ {
		if site := protocol.Site(turn % protocol.Sites); site == v.Own.ID.Site() {
			return nil
		} else if able.Has(site) {
			return &v.Peers[site]
		}
	}
}

// turnsAtOneSite returns for how many turns in a row one site is named. They must outlast the time for which a leader is kept.
// It is a power of two, so every site is still named, and groups that differ in it meet whenever the slower one moves.
func (s *leader) turnsAtOneSite() uint64 {
	turns := uint64(1 + count(s.view.Now-s.patience.firstChangedAt >= fruitlessTime))
	for time.Duration(turns)*meetingTime <= max(keptFor(s.slack.disks), s.tenure.length()) {
		turns *= 2
	}
	return turns
}
