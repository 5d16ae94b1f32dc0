package h2

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const maxStreams, wideBytes = 16, 1 << 20

// A rig is a server on a real socket.
type rig struct {
	*httptest.Server
	mayWiden atomic.Bool
	wide     atomic.Int64 // connections
}

func serve(t testing.TB, silence time.Duration, handler http.HandlerFunc, changes ...func(*Server)) *rig {
	r := &rig{Server: httptest.NewUnstartedServer(handler)}
	r.EnableHTTP2, r.Config.MaxHeaderBytes, r.Config.ErrorLog = true, 8<<10, slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server := &Server{MaxStreams: maxStreams, MaxFrameBytes: 64 << 10, WideWindowBytes: wideBytes, Silence: silence, Log: slog.New(slog.DiscardHandler),
		Widen: func(context.Context) (func(), bool) {
			if !r.mayWiden.Load() {
				return nil, false
			}
			r.wide.Add(1)
			return func() { r.wide.Add(-1) }, true
		}}
	for _, change := range changes {
		change(server)
	}
	server.Install(r.Config)
	r.StartTLS()
	t.Cleanup(func() { r.CloseClientConnections(); r.Close() })
	return r
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("never:", what)
		}
	}
}

func echo(w http.ResponseWriter, r *http.Request) {
	w.Header()["X-Seen"] = append(r.Header["X-Sent"], r.URL.RawQuery)
	w.Header().Set("Trailer", "X-Declared")
	_, err := io.Copy(w, r.Body)
	w.Header().Set("X-Declared", "1")
	if err == nil {
		w.Header().Set(http.TrailerPrefix+"X-Whole", "yes")
	}
}

func TestCallsOfEverySizeShareAConnection(t *testing.T) {
	for _, wide := range []bool{false, true} {
		r := serve(t, time.Minute, echo)
		r.mayWiden.Store(wide)
		var calls sync.WaitGroup
		for _, size := range []int{0, 1, heldBytes, heldBytes + 1, largeChunkBytes, initialWindowBytes + 1, wideBytes + 1, 5 << 20} {
			calls.Go(func() {
				sent := make([]byte, size)
				rand.Read(sent)
				for _, body := range []io.Reader{bytes.NewReader(sent), io.MultiReader(bytes.NewReader(sent))} { // with a length, and without
					request := must(http.NewRequest(http.MethodPost, r.URL+"/?q", body))
					request.Header["X-Sent"] = []string{"a", "b"}
					response := must(r.Client().Do(request))
					got, seen := must(io.ReadAll(response.Body)), strings.Join(response.Header["X-Seen"], "")
					if !bytes.Equal(got, sent) || seen != "abq" || response.ProtoMajor != 2 || response.Trailer.Get("X-Whole")+response.Trailer.Get("X-Declared") != "yes1" {
						t.Errorf("%d bytes came back as %d, with %v and %v", size, len(got), response.Header, response.Trailer)
					}
				}
			})
		}
		calls.Wait()
		r.CloseClientConnections()
		eventually(t, "the wide windows are given back", func() bool { return r.wide.Load() == 0 })
	}
}

// Unread bodies, padding and frames that cross a stream's end must all be given back to the connection's window.
func TestCallsThatAreRefusedUnreadLeaveTheWindowOpen(t *testing.T) {
	r := serve(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/panic" {
			panic("a handler's fault")
		}
		w.WriteHeader(http.StatusTooManyRequests)
	})
	for range 50 {
		if _, err := r.Client().Post(r.URL+"/panic", "", bytes.NewReader(make([]byte, 20_000))); err == nil {
			t.Fatal("a call that panicked got an answer")
		}
		response := must(r.Client().Post(r.URL, "", bytes.NewReader(make([]byte, 20_000))))
		if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests {
			t.Fatal(response.Status)
		}
	}
}

// A peer sends frames as it likes.
type peer struct {
	*http2.Framer
	conn *tls.Conn
	next uint32
}

func (r *rig) dial(t testing.TB, settings ...http2.Setting) *peer {
	config := r.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = []string{"h2"}
	conn := must(tls.Dial("tcp", r.Listener.Addr().String(), config))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, http2.ClientPreface)
	p := &peer{Framer: http2.NewFramer(conn, conn), conn: conn, next: 1}
	p.WriteSettings(settings...)
	return p
}

func headerBlock(more ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for fields := append([]string{":method", "POST", ":scheme", "https", ":path", "/"}, more...); len(fields) > 0; fields = fields[2:] {
		encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true})
	}
	return block.Bytes()
}

func (p *peer) open(headers ...string) (id uint32) {
	id, p.next = p.next, p.next+2
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headerBlock(headers...), EndHeaders: true})
	return id
}

// await returns the next frame of some type, or nil if the connection ends first.
func await[F http2.Frame](t *testing.T, p *peer) (none F) {
	t.Helper()
	for {
		frame, err := p.ReadFrame()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("no %T came", none)
		} else if wanted, is := frame.(F); is || err != nil {
			return wanted
		}
	}
}

// sync returns once the server has read all that was sent.
func (p *peer) sync(t *testing.T) {
	t.Helper()
	if p.WritePing(false, [8]byte{}); await[*http2.PingFrame](t, p) == nil {
		t.Fatal("the connection has ended")
	}
}

func TestAPeerThatSendsBeyondItsWindowIsCutOff(t *testing.T) {
	for wide, window := range map[bool]int{false: initialWindowBytes, true: wideBytes} {
		r := serve(t, time.Minute, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		r.mayWiden.Store(wide)
		p := r.dial(t)
		ids := []uint32{p.open(), p.open()}
		for sent := 0; sent < window; sent += 1 << 10 {
			p.WriteData(ids[sent>>10%2], false, make([]byte, min(window-sent, 1<<10)))
		}
		p.sync(t)
		p.WriteData(ids[0], false, []byte{0})
		p.conn.CloseWrite()
		if end := await[*http2.GoAwayFrame](t, p); end == nil || end.ErrCode != http2.ErrCodeFlowControl {
			t.Errorf("one byte beyond %d gets %v", window, end)
		}
	}
}

func TestAWideWindowIsGivenBackOnceItIsUsedUp(t *testing.T) {
	released := false
	c := &conn{Server: &Server{WideWindowBytes: wideBytes, Widen: func(context.Context) (func(), bool) { return func() { released = true }, true }}}
	c.heardAt, c.window, c.out.framer = time.Now(), window{size: initialWindowBytes, open: initialWindowBytes}, http2.NewFramer(io.Discard, nil)
	c.spendWindow(busyBytes)
	if c.renewWindow(); c.window.open != wideBytes {
		t.Fatalf("a busy connection may send %d", c.window.open)
	}
	for range 2000 {
		c.heardAt = c.heardAt.Add(time.Second)
		allowed := c.spendWindow(1000)
		if c.renewWindow(); !allowed || released && c.window.open > initialWindowBytes {
			t.Fatalf("it may send %d, and its memory is released: %v", c.window.open, released)
		}
	}
	if !released {
		t.Error("a connection that sends little keeps its wide window")
	}
}

func TestCancellingCallsStartsNoMoreHandlers(t *testing.T) {
	var started atomic.Int64
	r := serve(t, time.Minute, func(http.ResponseWriter, *http.Request) { started.Add(1); <-t.Context().Done() })
	p := r.dial(t)
	for range 10 * maxStreams {
		p.WriteRSTStream(p.open(), http2.ErrCodeCancel)
	}
	if refusal := await[*http2.RSTStreamFrame](t, p); refusal.ErrCode != http2.ErrCodeRefusedStream {
		t.Errorf("got %v", refusal)
	}
	p.sync(t)
	if eventually(t, "the handlers start", func() bool { return started.Load() >= 2*maxStreams }); started.Load() > 2*maxStreams {
		t.Errorf("%d handlers run", started.Load())
	}
}

func TestAPeerThatReadsNoRepliesIsCutOff(t *testing.T) {
	p := serve(t, time.Hour, echo).dial(t)
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		framer.WritePing(false, [8]byte{})
	}
	for range 200 { // far more than the sockets hold
		if _, err := p.conn.Write(pings.Bytes()); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Error("the server keeps every reply")
}

func TestABodyOfAnotherLengthThanWasSaidIsNeverWhole(t *testing.T) {
	read := make(chan error)
	p := serve(t, time.Minute, func(_ http.ResponseWriter, r *http.Request) { _, err := io.ReadAll(r.Body); read <- err }).dial(t)
	for _, size := range []int{4, 5, 6} {
		if p.WriteData(p.open("content-length", "5"), true, make([]byte, size)); (<-read == nil) != (size == 5) {
			t.Errorf("a body of %d bytes is taken wrongly", size)
		}
	}
}

func TestDeadlinesEndCallsThatAreBlocked(t *testing.T) {
	ended := make(chan error, 2)
	p := serve(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Millisecond))
		_, err := io.ReadAll(r.Body)
		ended <- err
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Millisecond))
		_, err = w.Write(make([]byte, 2*heldBytes))
		ended <- err
	}).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	p.open()
	if reading, writing := <-ended, <-ended; !errors.Is(reading, os.ErrDeadlineExceeded) || !errors.Is(writing, os.ErrDeadlineExceeded) {
		t.Errorf("the read gives %v, and the write %v", reading, writing)
	}
	p.sync(t)
}

func TestAPeerThatAnswersNoPingIsCutOff(t *testing.T) {
	if p := serve(t, 20*time.Millisecond, echo).dial(t); await[*http2.DataFrame](t, p) != nil {
		t.Error("it is sent data")
	}
}

func TestAConnectionEndsAfterAResponseThatSaysSo(t *testing.T) {
	p := serve(t, time.Hour, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "close") }).dial(t)
	id := p.open()
	if end := await[*http2.GoAwayFrame](t, p); end == nil || end.LastStreamID != id || await[*http2.HeadersFrame](t, p) == nil {
		t.Fatalf("got %v, or no response", end)
	}
	if p.open(); await[*http2.HeadersFrame](t, p) != nil {
		t.Error("a later call is served")
	}
}

// Whatever frames come, no handler outlives its connection, and the windows' books balance.
func FuzzFrames(f *testing.F) {
	var usual bytes.Buffer
	framer := http2.NewFramer(&usual, nil)
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headerBlock(), EndHeaders: true})
	framer.WriteDataPadded(1, false, []byte("body"), make([]byte, 3))
	framer.WriteWindowUpdate(1, 7)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: headerBlock("content-length", "1"), EndHeaders: true})
	framer.WriteData(3, true, []byte{1})
	framer.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(usual.Bytes())
	var running atomic.Int64
	r := serve(f, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		running.Add(1)
		defer running.Add(-1)
		echo(w, r)
		c := w.(*response).stream.conn
		c.mu.Lock()
		defer c.mu.Unlock()
		unread := 0
		for _, s := range c.streams {
			unread += s.unread.bytes
		}
		if unread != c.window.unread || unread+c.window.open > initialWindowBytes {
			go panic("the window's books do not balance")
		}
	})
	f.Fuzz(func(t *testing.T, frames []byte) {
		p := r.dial(t)
		p.conn.Write(frames)
		p.conn.CloseWrite()
		await[*http2.GoAwayFrame](t, p)
		p.conn.Close()
		eventually(t, "the handlers end", func() bool { return running.Load() == 0 })
	})
}
