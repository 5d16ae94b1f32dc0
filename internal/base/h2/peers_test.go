package h2

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func (p *peer) decodeHeaders(tableBytes uint32) {
	p.ReadMetaHeaders = hpack.NewDecoder(tableBytes, nil)
}

// Bug 5401.
func TestACallerThatExpectsToBeToldToContinueIs(t *testing.T) {
	p := serve(t, time.Minute, echo).dial(t)
	p.decodeHeaders(initialTableBytes)
	p.conn.SetDeadline(time.Now().Add(20 * time.Second))
	id := p.open("expect", "100-Continue")
	if first := await[*http2.MetaHeadersFrame](t, p); first.PseudoValue("status") != "100" || first.StreamEnded() {
		t.Fatalf("got %v", first.Fields)
	}
	p.WriteData(id, true, []byte("body"))
	if final := await[*http2.MetaHeadersFrame](t, p); final.PseudoValue("status") != "200" || string(await[*http2.DataFrame](t, p).Data()) != "body" {
		t.Errorf("got %v, or another body", final.Fields)
	}
}

// Bug 5401. Trailers may cross their stream's end, but a request that comes out of order would never be answered.
func TestARequestWithAnOldNumberEndsTheConnection(t *testing.T) {
	p := serve(t, time.Minute, func(http.ResponseWriter, *http.Request) {}).dial(t)
	p.conn.SetDeadline(time.Now().Add(20 * time.Second))
	p.next = 5
	id := p.open()
	await[*http2.RSTStreamFrame](t, p)
	var trailers bytes.Buffer
	hpack.NewEncoder(&trailers).WriteField(hpack.HeaderField{Name: "x-late", Value: "1", Sensitive: true})
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: trailers.Bytes(), EndHeaders: true, EndStream: true})
	p.sync(t)
	p.next = 3
	p.open()
	if end := await[*http2.GoAwayFrame](t, p); end == nil || end.ErrCode != http2.ErrCodeProtocol {
		t.Errorf("got %v", end)
	}
}

// scheduled is about how often the process has run a goroutine. The runtime counts every eighth time.
func scheduled() (count uint64) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	for _, n := range sample[0].Value.Float64Histogram().Counts {
		count += 8 * n
	}
	return count
}

// Bug 5401. The caller pays for these frames only by the byte.
func TestASmallFrameDoesNotWakeEveryHandlerThatWaits(t *testing.T) {
	const streams, frames = 512, 20
	for _, streamWindow := range []uint32{0, maxWindowBytes / 2} { // so that they wait for their own windows, or for the connection's
		r := serve(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			w.Write(make([]byte, 2*heldBytes))
		}, func(s *Server) { s.MaxStreams = streams })
		p := r.dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow})
		for range streams {
			p.open()
		}
		for range streams {
			await[*http2.HeadersFrame](t, p)
		}
		var counts []uint64
		for range 10 { // the count includes the collector's goroutines, so the least is taken
			before := scheduled()
			for range frames {
				p.WriteWindowUpdate(0, 1)
				p.sync(t)
			}
			counts = append(counts, (scheduled()-before)/frames)
		}
		if slices.Min(counts) > streams/8 {
			t.Errorf("each frame runs %d goroutines", counts)
		}
	}
}

// Calls are cancelled at any point, on windows so small that their handlers always wait for each other.
func TestNoCallGetsAnothersBytesOrWaitsForGood(t *testing.T) {
	for _, window := range []int{1 << 10, 1 << 20} {
		r := serve(t, time.Minute, echo, func(s *Server) { s.MaxStreams = 128 })
		r.Client().Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: initialWindowBytes, MaxReceiveBufferPerStream: window}
		r.mayWiden.Store(true)
		must(r.Client().Get(r.URL)).Body.Close()
		var calls sync.WaitGroup
		for caller := range 16 {
			calls.Go(func() {
				random := mathrand.New(mathrand.NewPCG(uint64(caller), 0))
				for range 30 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					sent, name := make([]byte, random.IntN(1<<random.IntN(16))), rand.Text()
					rand.Read(sent)
					wanted := len(sent)
					if random.IntN(3) == 0 {
						wanted = random.IntN(wanted + 1)
					}
					got := make([]byte, wanted)
					response, err := r.Client().Do(must(http.NewRequestWithContext(ctx, http.MethodPost, r.URL+"/?"+name, bytes.NewReader(sent))))
					if err == nil {
						_, err = io.ReadFull(response.Body, got)
						response.Body.Close()
					}
					if cancel(); err != nil || !bytes.Equal(got, sent[:wanted]) || response.Header.Get("X-Seen") != name {
						t.Errorf("a call of %d bytes got others, or %v", len(sent), err)
						return
					}
				}
			})
		}
		calls.Wait()
	}
}

func TestAPeerMayShrinkItsTableAndItsWindows(t *testing.T) {
	p := serve(t, time.Minute, echo).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	p.decodeHeaders(initialTableBytes)
	first := p.open("x-sent", "same")
	p.WriteData(first, true, make([]byte, 20))
	await[*http2.DataFrame](t, p) // of ten bytes
	p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4}, http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0})
	await[*http2.SettingsFrame](t, p)
	p.decodeHeaders(0)
	p.WriteWindowUpdate(first, 6+3)
	if got := len(await[*http2.DataFrame](t, p).Data()); got != 3 {
		t.Errorf("%d bytes are sent in a window of 3", got)
	}
	p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
	if trailers := await[*http2.MetaHeadersFrame](t, p); trailers == nil || len(trailers.Fields) != 2 {
		t.Fatalf("the trailers are %v", trailers)
	}
	for range 2 {
		p.WriteData(p.open("x-sent", "same"), true, nil)
		if headers, trailers := await[*http2.MetaHeadersFrame](t, p), await[*http2.MetaHeadersFrame](t, p); headers == nil || trailers == nil {
			t.Fatal("the headers refer to the table that was dropped")
		}
	}
}

func TestPaddingIsGivenBackToBothWindows(t *testing.T) {
	const frames = 2 * wideBytes / 256
	p := serve(t, time.Minute, func(w http.ResponseWriter, r *http.Request) { w.Write(must(io.ReadAll(r.Body))) }).dial(t)
	id := p.open("content-length", strconv.Itoa(frames))
	for sent := 1; sent <= frames; sent++ {
		if p.WriteDataPadded(id, sent == frames, []byte{1}, make([]byte, 255)); sent%64 == 0 && sent < frames {
			p.sync(t)
		}
	}
	got := 0
	for got < frames {
		data := await[*http2.DataFrame](t, p)
		if data == nil || bytes.Contains(data.Data(), []byte{0}) {
			t.Fatalf("after %d bytes it sends %v", got, data)
		}
		got += len(data.Data())
	}
}

func TestHeadersWithNoEndAreCutOff(t *testing.T) {
	var field bytes.Buffer
	hpack.NewEncoder(&field).WriteField(hpack.HeaderField{Name: "x-more", Value: strings.Repeat("a", 1000), Sensitive: true})
	for _, fragment := range [][]byte{nil, field.Bytes()} {
		p := serve(t, 50*time.Millisecond, func(http.ResponseWriter, *http.Request) { t.Error("a handler runs") }).dial(t)
		err := p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headerBlock()})
		for err == nil {
			err = p.WriteContinuation(1, false, fragment)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("fragments of %d bytes are read for good", len(fragment))
		}
	}
}
