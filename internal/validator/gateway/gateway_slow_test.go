//go:build long || tooling

package gateway

import (
	"testing"

	"kestrel.example/kestrel/api"
)

func TestCallerWhoNeverReadsIsCutOff(t *testing.T) {
	r := newRig(t)
	r.limit(1000, 0) // refusals are the cheapest way to a great many answers
	stream := r.provider().SubmitStream(t.Context())
	message := &api.SubmitStreamRequest{Payments: make([][]byte, api.MaxRequestItems)}
	const inFlight = receiveWindowBytes / 2 // an empty payment takes two bytes
	for sent := 0; stream.Send(message) == nil; sent += len(message.Payments) {
		if sent > 2*inFlight {
			t.Fatalf("the stream is still open after %d unread answers", sent)
		}
	}
	if got := r.Report().TryAgain; got > 3*maxUnsentAnswers {
		t.Errorf("%d answers were held", got)
	}
}
