//go:build findings

package chaos

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// This episode belongs in [script.recoveries] as soon as the system survives it.
func TestALeaderThatCannotReachOneShardIsReplaced(t *testing.T) {
	mustPass(t, func(o Options) (Result, error) { return runLocal(t.Context(), o, (*script).onePort) })
}

// onePort strikes the site that leads the first coordinator.
func (s *script) onePort() {
	var site protocol.Site
	if leaders := s.leaders(); len(leaders) > 0 {
		site = leaders[0].Site
	}
	repair := s.begin(fault.OnePort, s.injector.Victim(fault.OnePort, site))
	s.holdFaults()
	repair()
}
