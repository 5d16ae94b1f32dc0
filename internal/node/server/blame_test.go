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
