package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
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

func TestOneCallersConnectionsAreBounded(t *testing.T) {
	r := newRig(t)
	info := func(role protocol.Role) error {
		_, err := apiconnect.NewProviderServiceClient(r.as(role), r.url).Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))
		return err
	}
	must(0, info(protocol.Provider))
	r.account().multiplexed.Add(maxMultiplexed - 2)
	last, beyond, other := info(protocol.Provider), info(protocol.Provider), info(protocol.Auditor)
	if last != nil || connect.CodeOf(beyond) != connect.CodeResourceExhausted || other != nil {
		t.Errorf("the last connection got %v, the next %v, and another caller's %v", last, beyond, other)
	}
}

// A provider's own program gets its TLS settings from the client's package, and not from ours.
func TestGoClientOffersItsTicketInItsFirstPacket(t *testing.T) {
	r := newRig(t)
	config := must(client.LoadConfig(r.cluster.Path(), r.cluster.CredentialPath(protocol.Provider, cluster.DefaultName)))
	hellos := make(chan []byte, 100)
	config.Dial = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			packet := make([]byte, 1200)
			hellos <- packet[:must(far.Read(packet))]
			far.Close()
		}()
		return near, nil
	}
	client.Dial(t.Context(), config)
	hello := <-hellos
	if got := r.callers.HolderOf(hello); !strings.HasSuffix(got, cluster.DefaultName) {
		t.Errorf("the holder is %q", got)
	}
	r.changeMap(func(m *clustermap.Map) error { return m.Revoke(cluster.DefaultName, "") })
	if r.callers.reload(); r.callers.HolderOf(hello) != "" {
		t.Error("a revoked credential's ticket still counts")
	}
}
