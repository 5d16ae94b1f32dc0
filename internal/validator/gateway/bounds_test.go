//go:build long || tooling

package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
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

// Each stream sends all but the last byte of a message of the largest size.
func TestUnfinishedMessagesOfAllACallersStreamsAreBounded(t *testing.T) {
	const streams = maxCallBytes/api.MaxRequestBytes + 8
	r := newRig(t)
	message := append(binary.BigEndian.AppendUint32([]byte{0}, api.MaxRequestBytes), make([]byte, api.MaxRequestBytes-1)...)
	client, ended := r.as(protocol.Provider), make(chan struct{}, streams)
	for range streams {
		rest, open := io.Pipe()
		defer open.Close()
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, r.url+apiconnect.ProviderServiceSubmitStreamProcedure, io.MultiReader(bytes.NewReader(message), rest)))
		request.Header.Set("Content-Type", "application/connect+proto")
		response := must(client.Do(request))
		go func() {
			for text := bufio.NewReader(response.Body); ; {
				if word, err := text.ReadString('_'); err != nil || strings.HasSuffix(word, "resource_") {
					break
				}
			}
			ended <- struct{}{}
		}()
	}
	for i := range 8 {
		select {
		case <-ended:
		case <-time.After(silenceTimeout):
			t.Fatalf("only %d streams were ended", i)
		}
	}
}

// Each call has a handler of its own, but all of a caller's calls must wait for the same lock to be decoded.
func TestAllOfACallersCallsUseItsOwnCodecs(t *testing.T) {
	r, busy := newRig(t), new(sync.Mutex)
	caller := newAccount("")
	caller.codecs = connect.WithCodec(codec{"json", busy})
	request := httptest.NewRequest(http.MethodPost, apiconnect.ProviderServiceInfoProcedure, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	busy.Lock()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		r.handlerFor(request.URL.Path, caller).ServeHTTP(httptest.NewRecorder(), request)
	}()
	select {
	case <-answered:
		t.Error("a call was decoded while another of the same caller was")
	case <-time.After(500 * time.Millisecond):
	}
	busy.Unlock()
	<-answered
}

func TestCallersThatHoldMuchLeaveAnotherOnlyItsSureShare(t *testing.T) {
	r := newRig(t)
	info := func() error {
		_, err := apiconnect.NewProviderServiceClient(r.as(protocol.Provider), r.url).Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))
		return err
	}
	pool := &r.callers.pools.multiplexed
	for range pool.All / 2 {
		pool.Take(new(atomic.Int64), 1)
	}
	for i := range pool.Sure {
		if err := info(); err != nil {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	if err := info(); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("one more got %v", err)
	}
}

func TestOneCallerCannotUseUpASmallValidatorsMemory(t *testing.T) {
	const callBytes, collectorsFactor = 64 << 10, 2
	config := newRig(t).config
	config.MemoryBytes = 1 << 30
	pools, hoarder := New(config).callers.pools, newAccount("")
	for pools.multiplexed.Take(&hoarder.multiplexed, 1) || pools.calls.Take(&hoarder.calls, 1) {
	}
	held := hoarder.multiplexed.Load()*receiveWindowBytes + hoarder.calls.Load()*callBytes + maxCallBytes
	if collectorsFactor*uint64(held) > config.MemoryBytes/2 || hoarder.multiplexed.Load() < pools.multiplexed.Sure {
		t.Errorf("it holds %d MiB, on %d connections", held>>20, hoarder.multiplexed.Load())
	}
}
