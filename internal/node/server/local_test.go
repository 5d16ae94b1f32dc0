package server

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A slowLoop runs work at once, and leaves its end to the test.
type slowLoop struct {
	env.Env
	done        func()
	begun, sent int
}

func (l *slowLoop) Go(work, done func())       { work(); l.done, l.begun = done, l.begun+1 }
func (l *slowLoop) Send(protocol.Node, []byte) { l.sent++ }

// An exposedView keeps some bytes of its frame.
type exposedView struct {
	protocol.View
	framed []byte
}

func (m *exposedView) Code(c *wire.Codec) { m.framed = c.Span(8) }

// Bug 7400. The transport's own checksum begins only when the loop sends the frame.
func TestALargeMessageIsSentOnlyIfNeitherItNorItsFrameHasChanged(t *testing.T) {
	for _, changed := range []string{"nothing", "the message", "the frame"} {
		loop, m := new(slowLoop), new(exposedView)
		s := &Server{env: env.NewSender(loop)}
		s.sendLocal(statemachine.Envelope{Message: m, Intact: func() bool { return changed != "the message" }})
		if changed == "the frame" {
			m.framed[3] ^= 1
		}
		var stop any
		func() {
			defer func() { stop = recover() }()
			loop.done()
		}()
		if sound := changed == "nothing"; (loop.sent == 1) != sound || (stop == guard.ErrChanged) == sound {
			t.Errorf("with %s changed, it sent %d frames and stopped with %v", changed, loop.sent, stop)
		}
	}
}

// Bug 7401. A request is a few bytes, and costs the loop almost nothing.
func TestAFloodOfRequestsStartsFewThreads(t *testing.T) {
	loop := new(slowLoop)
	s := &Server{env: env.NewSender(loop)}
	reply := statemachine.Envelope{Message: new(protocol.View), Intact: func() bool { return true }}
	for range 1000 {
		s.sendLocal(reply)
	}
	if loop.begun > 64 {
		t.Errorf("%d frames are being made at once", loop.begun)
	}
	before := loop.begun
	loop.done()
	if s.sendLocal(reply); loop.begun != before+1 {
		t.Error("a frame that was sent made no room for another")
	}
}
