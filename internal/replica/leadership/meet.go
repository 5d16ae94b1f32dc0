package leadership

import (
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A leader at a faulty site blames those at sound ones, so the moves end only once all groups are led from sound sites at the same time.
// Groups that each go by their own order can miss that for long. So once two moves have not helped, the time of day names one site for all.
// That is the time which three sites have reached, so leaders that hear the same sites agree on it, whichever clocks are wrong.

// meetingTime is how long each site is named. It is more than a leader is kept, so that every group can get there.
const meetingTime = timing.Settle + timing.Failover/2

// Once changes have not helped for fruitlessTime, the fault is not in the leaders. Groups then skip every second turn, and all skip the same ones.
const fruitlessTime = 2 * demotionTime

// meeting returns the successor of a leader that is blamed, or nil if it should stay. It is told which followers could lead, and which it would choose itself.
func (s *leader) meeting(able protocol.SiteSet, own *peers.Peer) *peers.Peer {
	v, p := s.view, s.patience
	agreed, known := v.AgreedTime(v.Wall)
	if own == nil || !known || p.changes < protocol.Sites-protocol.Majority || p.evicted != 0 { // see [patience.scatters]
		return own
	}
	turn := uint64(agreed.UnixNano() / meetingTime.Nanoseconds())
	if v.Now-p.firstChangedAt >= fruitlessTime {
		turn -= turn % 2
	}
	for ; ; turn++ {
		if site := protocol.Site(turn % protocol.Sites); site == v.Own.ID.Site() {
			return nil
		} else if able.Has(site) {
			return &v.Peers[site]
		}
	}
}
