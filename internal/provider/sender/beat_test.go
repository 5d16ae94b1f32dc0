package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

func TestSteadyTicksFallJustBeforeTheHomeValidatorClosesABatch(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	for closesIn := time.Millisecond; closesIn <= 2*steadyInterval; closesIn += time.Millisecond {
		m := newModel()
		home, away := m.sites[0].Stream, m.sites[1].Stream
		home.transit.roundTrip = roundTrip
		m.Handle(time.Minute, Event{From: home, Response: &api.SubmitStreamResponse{BatchClosesInUs: uint32(closesIn.Microseconds())}})
		m.Handle(time.Minute, Event{From: away, Response: &api.SubmitStreamResponse{BatchClosesInUs: 1234}})
		m.Handle(time.Minute, Event{From: home, Response: new(api.SubmitStreamResponse)})
		next := m.NextInterval(2)
		if spare := closesIn - roundTrip - next; next < TickInterval || next >= TickInterval+steadyInterval || (spare-TickInterval)%steadyInterval != 0 {
			t.Errorf("with a batch that closes in %v, the next tick is in %v", closesIn, next)
		}
	}
}
