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

// Bug 5401. The pipe stands for a socket that is full.
func TestAConnectionThatIsEndingFirstWritesItsLastAnswer(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		socket := tls.Server(near, &tls.Config{Certificates: keys.TLS.Certificates, SessionTicketsDisabled: true})
		server := &Server{MaxStreams: maxStreams, MaxFrameBytes: initialFrameBytes, WideWindowBytes: wideBytes, Silence: 15 * time.Second}
		go func() {
			socket.Handshake()
			server.newConn(t.Context(), &http.Server{MaxHeaderBytes: 1 << 10}, socket, http.HandlerFunc(echo)).serve()
		}()
		conn := tls.Client(far, &tls.Config{InsecureSkipVerify: true})
		io.WriteString(conn, http2.ClientPreface)
		p := &peer{Framer: http2.NewFramer(conn, conn), conn: conn, next: 1}
		p.WriteSettings()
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
