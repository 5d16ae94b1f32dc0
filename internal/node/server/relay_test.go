package server

import (
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// A follower may learn of a revocation a moment after its leader.
func TestALeaderChecksARelayedSenderAgainstItsOwnMap(t *testing.T) {
	s := &Server{Self: protocol.Node{Role: protocol.Coordinator}, topology: new(protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}.Topology())}
	s.SetCredentials(Credentials{Knows: func(_ protocol.Node, generation uint64) bool { return generation == 7 }})
	for generation, want := range map[uint64]error{0: protocol.ErrNotInMap, 7: nil} {
		relay := &protocol.Relay{Outsider: protocol.Node{Role: protocol.Validator}, Generation: generation, Frame: protocol.Encode(new(protocol.Probe))}
		if err := s.relay(1, relay); !errors.Is(err, want) {
			t.Errorf("generation %d gets %v", generation, err)
		}
	}
}
