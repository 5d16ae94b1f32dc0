package chaos

import (
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/inject"
)

// overloadLength stands for the minute of [fault.Overload].
const overloadLength = 5 * time.Second

// scarcities has an episode for each of [fault.Scarcity], but for two. [fault.Flood] differs from an overload only in who
// waits, which no history judges. [fault.HalfCores] needs the machine to itself.
var scarcities = []func(*script){
	func(s *script) { s.rob(fault.Robbed) },
	func(s *script) { s.rob(fault.RobbedTwoSites) },
	func(s *script) { s.rob(fault.RobbedSome) },
	func(s *script) { s.surge(fault.Overload, fault.OverloadFactor, overloadLength) },
}

// rob lasts long enough for a slow leader to be replaced.
func (s *script) rob(kind fault.Kind) {
	sites, _ := inject.SitesToStrike(s.Config, kind, s.leaders())
	repair := s.begin(kind, s.injector.Victim(kind, sites[:kind.Sites()]...))
	s.injector.Linger(s.ctx)
	s.holdFaults()
	repair()
}
