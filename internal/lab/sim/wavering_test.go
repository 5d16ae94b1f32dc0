//go:build long

package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// surgeOntoLinksThatWaver has four times the usual load come due for four seconds, and waits for its backlog to go.
// Every site's link carries 1.3 or 3.5 times the usual load, drawn afresh twice a second, as a tunnel on a shared host does.
// That is always enough, but often less than the windows have just learnt to send.
func (s scene) surgeOntoLinksThatWaver() {
	usual, draws := namedLoad*float64(s.cluster.uplinks[0].BytesPerSecond), rand.New(rand.NewPCG(1, 1))
	s.load.rate = 4 * timedRate
	s.After(4*time.Second, func() { s.load.rate = timedRate })
	for began := s.Now(); s.Now() < began+time.Minute && (s.load.rate > timedRate || s.load.waiting > timedRate/4); {
		for _, uplink := range s.cluster.uplinks {
			uplink.BytesPerSecond = int(usual * pick(draws, 1.3, 3.5, 3.5))
		}
		s.pass(500 * time.Millisecond)
	}
}

func TestABacklogOnLinksThatWaverCostsNoLeader(t *testing.T) {
	stage(t, setting{load: namedLoad}, func(s scene) {
		s.surgeOntoLinksThatWaver()
		s.requireNoElection()
	})
}

// The group has never carried such a load calmly, so it has no usual one to go by.
func TestAStepFromIdleOntoLinksThatWaverCostsNoLeader(t *testing.T) {
	stage(t, setting{load: namedLoad, quiet: true, rating: namedLoad}, func(s scene) {
		s.surgeOntoLinksThatWaver()
		s.requireNoElection()
	})
}
