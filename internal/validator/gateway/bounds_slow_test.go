//go:build long || tooling

package gateway

import (
	"io"
	"net/http"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
)

// Each call's answer is larger than the one byte that its caller lets through, and is never read.
func TestCallWhoseAnswerIsNotReadEndsOnEveryPath(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	transport := r.as(protocol.Provider).Transport.(*http.Transport)
	transport.HTTP2.MaxReceiveBufferPerStream = 1
	for path, contentType := range map[string]string{
		"/grpc.reflection.none": "application/json",
		"/nowhere":              "application/json",
		apiconnect.ProviderServiceSubmitStreamProcedure: "application/connect+proto",
	} {
		body, open := io.Pipe()
		defer open.Close()
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, r.url+path, body))
		request.Header.Set("Content-Type", contentType)
		defer must(transport.RoundTrip(request)).Body.Close()
	}
	idle := r.provider().SubmitStream(t.Context())
	must(0, idle.Send(nil))
	a := r.account()
	if a.calls.Load() != 2 {
		t.Fatal("the calls ended by themselves, so this shows nothing")
	}
	for began := time.Now(); time.Since(began) < silenceTimeout+3*time.Second; {
		must(idle.Receive())
	}
	must(0, idle.Send(&api.SubmitStreamRequest{Payments: [][]byte{r.payment().Encode()}}))
	for len(must(idle.Receive()).Numbers) == 0 {
	}
	if calls, streams := a.calls.Load(), a.streams.Load(); calls != 0 || streams != 1 {
		t.Errorf("%d calls and %d streams are open, and only the stream that is being read should be", calls, streams)
	}
}
