//go:build long

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// With two sites lost, every commit waits for both followers. One shard's entries take 100 to 300 ms longer to reach one of them, however few
// there are, as on a host that is short of time. Links and leaders have room to spare, so payments should only be slower by that much. Bug 4200.
func TestASlowQuorumBuildsNoBacklog(t *testing.T) {
	stage(t, setting{load: namedLoad}, func(s scene) {
		sites := s.injector.sitesByLeaders()
		powerCut.inject(s.injector, s.cluster.at(sites[1:3]))
		slow, others, lastArrival := protocol.Node{Role: protocol.Shard, Site: protocol.Site(sites[3])}, s.Filter, time.Duration(0)
		s.Filter = func(from, to protocol.Node, frame []byte) bool {
			if passes := others(from, to, frame); !passes || to != slow || protocol.KindOf(frame) != protocol.KindRaftLog {
				return passes
			}
			_, _, deliver := s.Filtered()
			lastArrival = max(lastArrival, s.Now()+s.Latency(from, to)+s.Between(100*time.Millisecond, 300*time.Millisecond))
			s.After(lastArrival-s.Now(), deliver)
			return false
		}
		s.pass(20 * time.Second)
		s.Logf("the longest wait is %v", s.load.longestWait())
		s.require(s.load.longestWait() < waitLimit, "a payment waited %v", s.load.longestWait())
		s.Filter = others
		s.pass(2 * time.Second)
	})
}
