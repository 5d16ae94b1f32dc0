package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
)

// A rotation goes by the credential of a holder's last call, however old the connection is on which that came.
func TestEveryCallAndMessageIsAUseOfItsCredential(t *testing.T) {
	r := newRig(t)
	provider, serial := r.provider(), must(r.cluster.Credential(protocol.Provider, "")).Serial
	wantNoted := func(what string, do func()) {
		for i := range 2 { // the first opens the connection, or the stream
			before := time.Now()
			do()
			if last := r.cluster.Uses().All()[serial].Began; last.Before(before) {
				t.Errorf("%s %d was not noted: the last use is %s older", what, i, before.Sub(last))
			}
		}
	}
	wantNoted("call", func() { must(provider.Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))) })

	stream := provider.SubmitStream(t.Context())
	defer stream.CloseResponse()
	defer stream.CloseRequest()
	wantNoted("message", func() {
		if err := stream.Send(&api.SubmitStreamRequest{Payments: [][]byte{r.payment().Encode()}}); err != nil {
			t.Fatal(err)
		}
		for len(must(stream.Receive()).Numbers) == 0 {
		}
	})
}
