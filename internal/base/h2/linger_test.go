package h2

import (
	"bytes"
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

// Bug 5401. Curl 7.88 drops a response that comes in one record of TLS with its stream's reset.
func TestAnEarlyAnswerIsWrittenBeforeItsStreamIsReset(t *testing.T) {
	onPipe(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) }, func(t *testing.T, p *peer) {
		p.open()
		synctest.Wait()
		for record, answered := make([]byte, initialFrameBytes), false; ; {
			frames, answeredBefore := http2.NewFramer(nil, bytes.NewReader(record[:must(p.conn.Read(record))])), answered
			for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
				switch f := frame.(type) {
				case *http2.DataFrame:
					answered = answered || len(f.Data()) > 0
				case *http2.RSTStreamFrame:
					if !answeredBefore || f.ErrCode != http2.ErrCodeNo {
						t.Errorf("%v comes with the answer, or without it", f.ErrCode)
					}
					return
				}
			}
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
