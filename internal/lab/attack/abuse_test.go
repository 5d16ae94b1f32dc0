//go:build long || race

package attack

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
)

// endless repeats some bytes, with a pause before each read, until its context ends.
type endless struct {
	ctx   context.Context
	bytes []byte
	pause time.Duration
	at    int
}

func (e *endless) Read(p []byte) (int, error) {
	time.Sleep(e.pause)
	n := copy(p, e.bytes[e.at:])
	e.at = (e.at + n) % len(e.bytes)
	return n, e.ctx.Err()
}

// elsewhere is the hostile provider's address, which honest ones share.
var elsewhere = &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}

// hangUpAfter returns a transport like a client's, whose sockets are closed when ctx ends.
// Otherwise a request that the validator has stopped reading would block its sender.
func hangUpAfter(ctx context.Context, like *http.Client) *http.Transport {
	transport := like.Transport.(*http.Transport).Clone()
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := elsewhere.DialContext(ctx, network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.(*net.TCPConn).SetLinger(0); conn.Close() })
		}
		return conn, err
	}
	return transport
}

// An abuse is something that a provider does over and over, from several goroutines.
type abuse struct {
	name       string
	goroutines int
	do         func(ctx context.Context, c *http.Client)
}

func (r *rig) abuses() []abuse {
	send := func(ctx context.Context, c *http.Client, method string, body io.Reader, header ...string) {
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.api(validatorB)+"/kestrel.v1.ProviderService/"+method, body))
		for i := 0; i < len(header); i += 2 {
			request.Header.Set(header[i], header[i+1])
		}
		if response, err := c.Do(request); err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	streamOf := func(contentType string, message []byte) func(context.Context, *http.Client) {
		envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		envelopes := bytes.Repeat(envelope, 1<<20/len(envelope)+1)
		return func(ctx context.Context, c *http.Client) {
			own := &http.Client{Transport: hangUpAfter(ctx, c)} // for a receive window of its own
			send(ctx, own, "SubmitStream", &endless{ctx: ctx, bytes: envelopes}, "Content-Type", contentType)
		}
	}
	frames := func(repeated func(i uint32) []byte) func(context.Context, *http.Client) {
		return func(ctx context.Context, c *http.Client) {
			config := c.Transport.(*http.Transport).TLSClientConfig.Clone()
			config.NextProtos = []string{"h2"}
			conn, err := (&tls.Dialer{NetDialer: elsewhere, Config: config}).DialContext(ctx, "tcp", r.api(validatorB))
			if err != nil {
				return
			}
			socket := conn.(*tls.Conn).NetConn()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			defer socket.Close()
			go io.Copy(io.Discard, conn)
			b := append(preface(1<<20), infoCall(0)...)
			for i := uint32(1); err == nil && repeated != nil; i++ {
				if b = append(b, repeated(i)...); len(b) > 8<<10 {
					_, err = conn.Write(b)
					b = b[:0]
				}
			}
		}
	}
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	zipper.Write(make([]byte, 64<<20))
	zipper.Close()
	spaced := `{"unknown":"` + strings.Repeat(`\u0041`, 170_000) + `"}`

	return []abuse{
		{"slow bodies", 2000, func(ctx context.Context, c *http.Client) {
			send(ctx, c, "Coins", &endless{ctx: ctx, bytes: []byte{' '}, pause: time.Second}, "Content-Type", "application/json")
		}},
		{"compression bombs", 16, func(ctx context.Context, c *http.Client) {
			send(ctx, c, "Coins", bytes.NewReader(zipped.Bytes()), "Content-Type", "application/proto", "Content-Encoding", "gzip")
		}},
		{"endless JSON", 16, func(ctx context.Context, c *http.Client) {
			send(ctx, c, "Coins", &endless{ctx: ctx, bytes: bytes.Repeat([]byte{'['}, 1<<16)}, "Content-Type", "application/json")
		}},
		{"streams of large JSON", 64, streamOf("application/connect+json", []byte(spaced))},
		{"streams of empty messages", 64, streamOf("application/connect+proto", nil)},
		{"streams of empty payments", 64, streamOf("application/connect+proto", bytes.Repeat([]byte{0x0a, 0}, 4096))},
		{"pings", 8, frames(func(uint32) []byte { return frame(6, 0, 0, make([]byte, 8)) })},
		{"calls that are reset at once", 8, frames(func(i uint32) []byte { return append(infoCall(i), frame(3, 0, 2*i+1, make([]byte, 4))...) })},
		{"handshakes", 16, frames(nil)},
	}
}

// Two honest callers must have every payment confirmed at the first try. Both share the
// attacker's address. One is connected already. The other connects in the midst of each attack.
//
// Set LIMIT=0 to give the provider no limit, or LIMIT=-1 to revoke it.
func TestAbusiveProviderDoesNotStopAnother(t *testing.T) {
	r, limit := startWith(t, local.Options{Plan: cluster.Plan{Layout: small}, Prepare: withoutShaper}), knob("LIMIT", 100)
	key := money.GenerateKey()
	coins := r.mint(key.Owner(), 1000, 100)
	neighbour := &http.Client{Timeout: 20 * time.Second, Transport: hangUpAfter(t.Context(), r.http(""))}
	r.post(neighbour, "Info", "application/json", []byte("{}"))
	for i, abuse := range r.abuses() {
		ctx, stop := context.WithCancel(t.Context())
		t.Cleanup(stop)
		name := fmt.Sprint("hostile-", i)
		hostile := &http.Client{Transport: hangUpAfter(ctx, r.http(r.provider(name, max(limit, 0))))}
		if limit < 0 {
			must(r.Kestrel(t.Context(), "credential", "revoke", name))
			time.Sleep(time.Second)
		}
		r.post(hostile, "Info", "application/json", []byte("{}")) // opens the connection that its calls share
		var flood sync.WaitGroup
		began, before := time.Now(), r.Usage(validatorB)
		for range abuse.goroutines {
			flood.Go(func() {
				for ctx.Err() == nil {
					abuse.do(ctx, hostile)
				}
			})
		}
		var slowest time.Duration
		var peak int64
		honest := []*http.Client{neighbour, {Timeout: 20 * time.Second, Transport: hangUpAfter(ctx, r.http(""))}}
		for n, coin := range coins[30*i:][:30] {
			time.Sleep(100 * time.Millisecond)
			p := r.payment([]money.Coin{coin}, coin.Output)
			p.Sign(key)
			sent, body := time.Now(), must(json.Marshal(map[string][]byte{"payment": p.Encode()}))
			if answer := r.post(honest[n%2], "Submit", "application/json", body); !strings.Contains(answer, "CONFIRMED") {
				t.Fatalf("during %s, another provider got %s", abuse.name, answer)
			}
			slowest, peak = max(slowest, time.Since(sent)), max(peak, r.Usage(validatorB).ResidentBytes)
		}
		cores := (r.Usage(validatorB).CPU - before.CPU).Seconds() / time.Since(began).Seconds()
		t.Logf("%s: %.2f cores, %d MB more, slowest honest payment %v", abuse.name, cores, (peak-before.ResidentBytes)/1e6, slowest)
		if peak > before.ResidentBytes+500e6 {
			t.Errorf("%s took over 500 MB", abuse.name)
		}
		stop()
		flood.Wait()
	}
}
