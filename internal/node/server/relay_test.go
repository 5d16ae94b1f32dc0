package server

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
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

// Bug 6900.
func TestAFollowerPassesOnLittleOfWhatWasSentToAnEarlierLeader(t *testing.T) {
	const began = time.Hour
	l, swaps := leftovers{at: began, wall: began}, make([]protocol.Swap, 1)
	old, passed := &protocol.Submit{AgeAt: began - timing.Tick, Swaps: swaps}, 0
	for range 100 {
		if !l.refuse(began, old, sliceBytes) {
			passed += sliceBytes
		}
	}
	if passed != maxLeftoverBytes {
		t.Errorf("%d bytes were passed on", passed)
	}
	for name, request := range map[string]protocol.Message{"a later payment": &protocol.Submit{AgeAt: began, Swaps: swaps}, "a trial": new(protocol.Submit), "a probe": new(protocol.Probe)} {
		if l.refuse(began, request, sliceBytes) {
			t.Errorf("%s is dropped", name)
		}
	}
	if l.refuse(began+timing.GiveUp, old, sliceBytes) {
		t.Error("a validator whose clock is behind is shut out for good")
	}
}
