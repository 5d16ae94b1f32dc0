package wallet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/money"
)

// storeToServe returns a new store. Its path is short, as a socket's must be.
func storeToServe(t *testing.T) *Store {
	dir := must(os.MkdirTemp("", "w"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	s := must(Create(filepath.Join(dir, "w"), NewPhrase(), money.Network{1}, money.PublicKey{1}.Owner(), Options{}))
	t.Cleanup(func() { s.Close() })
	return s
}

func TestACallerOfAServedStoreCanTellThatItWasMended(t *testing.T) {
	if detail, err := errorFrom(wireError(ErrMended, new(walletapi.Failure))); !errors.Is(err, ErrMended) {
		t.Errorf("the reply has the kinds %q", detail.GetKinds())
	}
}

// The neighbour could be another wallet, or this one's mirror.
func TestServeRemovesNoFileBesideTheStore(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for suffix, serves := range map[string]bool{".d": true, ".d/s": true, ".sock": false} {
		s := storeToServe(t)
		neighbour := s.path + suffix
		if err := errors.Join(os.MkdirAll(filepath.Dir(neighbour), 0o700), os.WriteFile(neighbour, []byte("coins"), 0o600)); err != nil {
			t.Fatal(err)
		}
		if err := s.Serve(ended, nil); (err == nil) != serves {
			t.Errorf("beside w%s, Serve gave %v", suffix, err)
		}
		if text, err := os.ReadFile(neighbour); string(text) != "coins" {
			t.Errorf("w%s holds %q: %v", suffix, text, err)
		}
	}
}

// A shortListener has no descriptor free at its first Accept.
type shortListener struct {
	net.Listener
	failed bool
}

func (l *shortListener) Accept() (net.Conn, error) {
	if !l.failed {
		l.failed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestServeOutlastsAShortageOfDescriptors(t *testing.T) {
	s := storeToServe(t)
	listener := &shortListener{Listener: must(listenPrivately(must(socketOf(s.path))))}
	var serving sync.WaitGroup
	serving.Go(func() { s.serveWith(t.Context(), handler{store: s}, listener) })
	t.Cleanup(serving.Wait)
	remote, err := Connect(s.path, "")
	if err == nil {
		_, err = remote.Owners()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestServeThatEndsLateLeavesItsSuccessorsSocket(t *testing.T) {
	s := storeToServe(t)
	ctx, end := context.WithCancel(t.Context())
	defer end()
	ended, socket := make(chan error, 1), must(socketOf(s.path))
	go func() { ended <- s.Serve(ctx, nil) }()
	for _, err := Connect(s.path, ""); err != nil; _, err = Connect(s.path, "") {
		if len(ended) > 0 {
			t.Fatal(<-ended)
		}
		time.Sleep(time.Millisecond)
	}
	successor := must(listenPrivately(socket))
	defer successor.Close()
	end()
	<-ended
	if _, err := os.Lstat(socket); err != nil {
		t.Error(err)
	}
}

// A program of 1bac1a95 ignores an unknown field in protobuf, and refuses one in JSON.
func TestAListIsNotGivenUpThroughAProgramThatWouldPayIt(t *testing.T) {
	earlier := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Type") != "application/json" {
			t.Error("it would pay the list")
		}
		connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeInvalidArgument, errors.New(`unknown field "giveUp"`)))
	}))
	defer earlier.Close()
	transport := earlier.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName = "example.com"
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", earlier.Listener.Addr().String())
	}
	w := remoteWallet{remote: &Remote{client: earlier.Client()}}
	if _, err := w.PayList(t.Context(), nil, nil, WithKey("k"), GiveUp()); !errors.Is(err, ErrMaybePaid) || errors.Is(err, ErrPending) {
		t.Errorf("it gives %v", err)
	}
}
