package server

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
)

type setClock struct {
	env.Env
	now time.Duration
}

func (c *setClock) Now() time.Duration { return c.now }

// The validator does not take the other replies for answers, so it would blame a leader that gave up its excuse for them.
func TestOnlyAnAnswerEndsALeadersHoldOnAPayment(t *testing.T) {
	clock, validator := &setClock{now: time.Minute}, protocol.Node{Role: protocol.Validator}
	s := &Server{env: env.NewSender(clock), askers: map[protocol.Node]asker{}}
	s.noteRequest(validator, new(protocol.Submit))
	clock.now += 2 * heldAfter
	for _, kind := range []protocol.Kind{protocol.KindAuditBegun, protocol.KindPlacement, protocol.KindView} {
		if s.noteSent(validator, kind); !s.holdsRequestOf(validator) {
			t.Fatalf("a frame of kind %d has ended it", kind)
		}
	}
	if s.noteSent(validator, protocol.KindAnswers); s.holdsRequestOf(validator) {
		t.Error("the answer has not ended it")
	}
}

func TestAShardIsBlamedOnlyByHalfOfItsCoordinatorsAtOnce(t *testing.T) {
	clock, layout := &setClock{now: time.Minute}, protocol.Layout{Coordinators: 5, Shards: 1}
	s := &Server{env: env.NewSender(clock), callers: map[uint16]caller{}, topology: new(layout.Topology())}
	for _, from := range []uint16{0, 0, 1, 2} {
		if s.halfBlame(from) != (from == 2) {
			t.Error("it should take three of the five")
		}
	}
	if clock.now += time.Second; s.halfBlame(3) {
		t.Error("old blame counts")
	}

	s.term.Set(1)
	if clock.now += time.Minute; !s.halfBlame(0) {
		t.Error("the leader waits for coordinators that have no payments for it")
	}
	for group := range uint16(3) {
		s.noteRequest(protocol.Node{Role: protocol.Coordinator, Group: group}, &protocol.Orders{Prepares: make([]protocol.Prepare, 1)})
	}
	if s.halfBlame(0) {
		t.Error("one of three that have payments for it is enough")
	}
}

// Bug 3100.
func TestAReplicaThatIsCutOffFromItsLeaderIsNoExcuse(t *testing.T) {
	clock := &setClock{now: time.Minute}
	s, cutOff, led := &Server{env: env.NewSender(clock)}, protocol.Node{Site: 1}, protocol.Node{Site: 2}
	s.takeExcuse(cutOff, &protocol.Leading{Site: 1})
	s.takeExcuse(led, &protocol.Leading{Site: 3, Term: 7})
	if s.takeExcuse(cutOff, &protocol.Leading{Site: 1}); clock.now < s.excusedUntil {
		t.Error("the group has a leader, and yet excuses us")
	}
	clock.now += time.Second
	if s.takeExcuse(cutOff, &protocol.Leading{Site: 1}); clock.now >= s.excusedUntil {
		t.Error("nobody hears a leader any more, and yet we are not excused")
	}
}
