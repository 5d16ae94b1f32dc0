package h2

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// onPipe runs a test on a fake clock. The pipe holds nothing, like a socket that is full.
func onPipe(t *testing.T, handler http.HandlerFunc, test func(*testing.T, *peer)) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		socket := tls.Server(near, &tls.Config{Certificates: keys.TLS.Certificates, SessionTicketsDisabled: true})
		server := &Server{MaxStreams: maxStreams, MaxFrameBytes: initialFrameBytes, WideWindowBytes: wideBytes, Silence: 15 * time.Second}
		go func() {
			socket.Handshake()
			server.newConn(t.Context(), &http.Server{MaxHeaderBytes: 1 << 10}, socket, handler).serve()
		}()
		conn := tls.Client(far, &tls.Config{InsecureSkipVerify: true})
		io.WriteString(conn, http2.ClientPreface)
		p := &peer{Framer: http2.NewFramer(conn, conn), conn: conn, next: 1}
		p.WriteSettings()
		test(t, p)
	})
}

// Bug 5401. Curl 7.88 drops a response that comes together with a reset.
func TestAnEarlyAnswerIsFollowedByAResetOnlyIfTheRequestGoesOn(t *testing.T) {
	onPipe(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, func(t *testing.T, p *peer) {
		ends, cancels, goesOn := p.open(), p.open(), p.open()
		for range 3 {
			await[*http2.HeadersFrame](t, p)
		}
		began := time.Now()
		p.WriteData(ends, true, []byte("body"))
		p.WriteRSTStream(cancels, http2.ErrCodeCancel)
		p.WriteData(goesOn, false, []byte("body"))
		if reset := await[*http2.RSTStreamFrame](t, p); reset.StreamID != goesOn || reset.ErrCode != http2.ErrCodeNo || time.Since(began) != stopAfter {
			t.Errorf("got %v after %v", reset, time.Since(began))
		}
		if reset := await[*http2.RSTStreamFrame](t, p); reset != nil {
			t.Errorf("got %v too", reset)
		}
	})
}

// Bug 5401.
func TestAConnectionThatIsEndingFirstWritesItsLastAnswer(t *testing.T) {
	onPipe(t, echo, func(t *testing.T, p *peer) {
		p.WriteData(p.open(), true, []byte("answer"))
		p.WriteGoAway(0, http2.ErrCodeNo, nil)
		time.Sleep(5 * lingerTime)
		if data := await[*http2.DataFrame](t, p); data == nil || string(data.Data()) != "answer" {
			t.Errorf("got %v", data)
		}
		began := time.Now()
		if await[*http2.DataFrame](t, p); time.Since(began) > 2*lingerTime {
			t.Errorf("it stays open for %v more", time.Since(began))
		}
	})
}
