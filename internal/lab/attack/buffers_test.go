//go:build long && linux

package attack

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/ops/cluster"
)

// mostHeldByCalls is about a third of what the guarantees allow a caller, without the collector's share.
// Each of these attacks takes only one part of that allowance.
const mostHeldByCalls = 400e6

// largestRequest is a message of the largest size, with one field that no request has.
func largestRequest() []byte {
	const size = api.MaxRequestBytes - 16
	return append(binary.AppendUvarint([]byte{0x7a}, size), make([]byte, size)...)
}

func enveloped(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// park begins a call whose body begins with some bytes, and does not end before the test does.
// It reads the response only once those bytes have left, and a pause has passed.
func (r *rig) park(c *http.Client, procedure, contentType string, header http.Header, first []byte, pause time.Duration) {
	rest, writer := io.Pipe()
	r.t.Cleanup(func() { writer.Close() })
	request := must(http.NewRequestWithContext(r.t.Context(), http.MethodPost, "https://"+r.api(validatorB)+procedure, rest))
	request.Header = header.Clone()
	request.Header.Set("Content-Type", contentType)
	sent := make(chan struct{})
	defer close(sent)
	go func() {
		if response, err := c.Do(request); err == nil {
			<-sent
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}()
	writer.Write(first)
	time.Sleep(pause)
}

// mostHeld makes an attack's step up to n times, and returns the most by which the validator's memory grew.
func (r *rig) mostHeld(n int, step func(*http.Client)) (peak int64) {
	hostile := r.http(r.provider("hostile", 0))
	hostile.Timeout, hostile.Transport.(*http.Transport).HTTP2 = 0, &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10}
	before := r.Usage(validatorB).ResidentBytes
	for i := 0; i < n && peak < 2e9; i++ {
		step(hostile)
		peak = max(peak, r.Usage(validatorB).ResidentBytes-before)
	}
	r.t.Logf("the validator held up to %d MB more", peak/1e6)
	return peak
}

// A large call leaves a large buffer to be used again. The next call takes it, and sends only one byte.
func TestSmallCallsHoldNoLargeBuffers(t *testing.T) {
	r, large := startDirect(t, cluster.Plan{Layout: small}), largestRequest()
	if r.mostHeld(4000, func(c *http.Client) {
		if answer := r.post(c, "Info", "application/proto", large); answer[:3] != "200" {
			t.Fatal("the attack needs its large calls to be read: ", answer)
		}
		r.park(c, apiconnect.ProviderServiceInfoProcedure, "application/proto", http.Header{}, large[:1], 0)
	}) > mostHeldByCalls {
		t.Error("that is more than the guarantees allow")
	}
}

// Each stream sends one large message, and then nothing.
func TestIdleStreamsHoldNoLargeBuffers(t *testing.T) {
	r, message := startDirect(t, cluster.Plan{Layout: small}), enveloped(largestRequest())
	if r.mostHeld(256, func(c *http.Client) {
		r.park(c, apiconnect.ProviderServiceSubmitStreamProcedure, "application/grpc", http.Header{}, message, 10*time.Millisecond)
	}) > mostHeldByCalls {
		t.Error("that is more than the guarantees allow")
	}
}

// Each stream lets nearly the most answers gather, reads them, and then sends nothing. Its payments are empty, and so invalid.
func TestIdleStreamsHoldNoRoomForAnswers(t *testing.T) {
	r, messages := startDirect(t, cluster.Plan{Layout: small}), bytes.Repeat(enveloped(bytes.Repeat([]byte{0x0a, 0}, api.MaxRequestItems)), 60)
	if r.mostHeld(128, func(c *http.Client) {
		r.park(c, apiconnect.ProviderServiceSubmitStreamProcedure, "application/grpc", http.Header{}, messages, 200*time.Millisecond)
	}) > mostHeldByCalls {
		t.Error("that is more than the guarantees allow")
	}
}

// Each call has as many headers as fit, which take far more memory than bytes.
func TestHeadersOfOpenCallsAreBounded(t *testing.T) {
	r, header := startDirect(t, cluster.Plan{Layout: small}), http.Header{}
	for i := range 400 {
		header.Set(fmt.Sprintf("%03x", i), "")
	}
	if r.mostHeld(4000, func(c *http.Client) {
		r.park(c, apiconnect.ProviderServiceInfoProcedure, "application/proto", header, []byte{0}, 0)
	}) > mostHeldByCalls {
		t.Error("that is more than the guarantees allow")
	}
}

// Each call leaves its buffers to a pool of its own, where the collector finds them a cycle late.
func TestBuffersOfEndedCallsDoNotPileUp(t *testing.T) {
	r, large := startDirect(t, cluster.Plan{Layout: small}), largestRequest()
	if r.mostHeld(3000, func(c *http.Client) {
		if answer := r.post(c, "Info", "application/grpc", enveloped(large)); answer[:3] != "200" {
			t.Fatal("the attack needs its large calls to be read: ", answer)
		}
	}) > mostHeldByCalls {
		t.Error("that is more than the guarantees allow")
	}
}
