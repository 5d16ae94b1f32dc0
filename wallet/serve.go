package wallet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/kestrel/money"
)

// A Handle is a wallet that is open in this process or, through [Remote], in another.
// The other process uses its own connection to the cluster, so a Cluster may then be nil.
type Handle interface {
	Address() money.Owner
	Balance() (Balance, error)
	Payments() ([]Payment, error)
	Requests() ([]Request, error)
	Receipts() ([]Received, error)
	Refunds() ([]Refund, error)
	Request(reference string) (Request, error)
	NewRequest(reference string, amount uint64, expires time.Time, options ...RequestOption) (Request, error)
	Accept() error
	Statement(Period) ([]Line, error)
	ListProgress(key string) (paid int, _ error)

	PayList(ctx context.Context, c Cluster, payees []Payee, options ...PayOption) ([]PayeeResult, error)
	RefundSale(ctx context.Context, c Cluster, reference string, amount uint64, to money.Owner, options ...PayOption) (Payment, error)
	Take(ctx context.Context, c Cluster, r Receipt, options ...PayOption) (Taken, error)
	PrepareMints(ctx context.Context, c Cluster, payees []Payee, validFor time.Duration, options ...PayOption) (*Order, error)
	PrepareRedeem(ctx context.Context, c Cluster, amount uint64, validFor time.Duration, options ...PayOption) (*Order, error)
	Submit(ctx context.Context, c Cluster, o *Order, options ...PayOption) (Payment, error)
	Orders(ctx context.Context, c Cluster, more ...*Order) ([]OrderRecord, error)
	Pay(ctx context.Context, c Cluster, to money.Owner, amount uint64, options ...PayOption) (Payment, error)
	PayRequest(ctx context.Context, c Cluster, r Request, options ...PayOption) (Payment, error)
	PayRefund(ctx context.Context, c Cluster, coin money.Coin, to money.Owner, options ...PayOption) (Payment, error)
	Cancel(ctx context.Context, c Cluster, id money.ID) (Payment, error)
	Receive(ctx context.Context, c Cluster, r Receipt) (Request, error)
	Resume(ctx context.Context, c Cluster) error
	Merge(ctx context.Context, c Cluster) (merged bool, _ error)
	Check(ctx context.Context, c Cluster) error

	Sign(ctx context.Context, c Cluster, id money.ID, signature money.P256Signature) (Payment, error)
	Prove(ctx context.Context, c Cluster, receipt string, showAll bool) (FullReceipt, error)
	Reserve(ctx context.Context, c Cluster, merchant money.Owner, amount uint64, until time.Time, options ...PayOption) (Payment, error)
	TakeToken(ctx context.Context, c Cluster, t Token, neededUntil time.Time, options ...PayOption) (repeated bool, _ error)
	Capture(ctx context.Context, c Cluster, t Token, amount uint64) (Payment, error)
	Reclaim(ctx context.Context, c Cluster, t Token, captured uint64) (Reclaimed, error)
	PrepareSuccession(ctx context.Context, c Cluster, successor money.Owner, validFor time.Duration, options ...PayOption) (*Order, error)
	RecoverAuthority(ctx context.Context, c Cluster, candidates []money.Authority) (issuer money.Owner, _ error)
}

// ErrNotServed means that no running program serves a store.
var ErrNotServed = errors.New("no program is serving the wallet file")

// socketOf returns the name of a store's socket, which is beside the file.
func socketOf(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	return path + ".sock", err
}

// tlsConfig makes each end prove that it has the store's seed.
func (s seed) tlsConfig() *tls.Config {
	key := ed25519.NewKeyFromSeed(s.derive("socket"))
	certificate := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // there is no authority: the next field demands our own key
		VerifyConnection: func(c tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(c.PeerCertificates[0].PublicKey) {
				return errors.New("the other end of the socket does not have this wallet's keys")
			}
			return nil
		},
	}
}

// Serve lets the "kestrel wallet" commands and [Connect] use the store while this process has it
// open, until ctx ends. It listens on a Unix socket, whose name is the store's with ".sock" added.
// A caller must be able to open that socket, and must know the passphrase.
// It fails if something other than a socket has that name.
func (s *Store) Serve(ctx context.Context, c Cluster) error {
	return s.ServeWith(ctx, c, ServiceOptions{})
}

// ServeWith is [Store.Serve] for a program that also has a [Store.Handler].
func (s *Store) ServeWith(ctx context.Context, c Cluster, options ServiceOptions) error {
	socket, err := socketOf(s.path)
	if err != nil {
		return err
	}
	listener, err := listenPrivately(socket)
	if err != nil {
		return err
	}
	ours, err := os.Lstat(socket)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s.serveWith(ctx, handler{s, c, options, true}, listener)
	// The store may have been closed, and be served by another call by now. Its socket could even have our inode's number.
	if named, err := os.Lstat(socket); err == nil && os.SameFile(ours, named) && ours.ModTime().Equal(named.ModTime()) {
		removeSocket(socket)
	}
	return nil
}

// serveWith returns once every call has ended. A call ends when its caller goes, who will look for its payment, and pay again if there is none.
func (s *Store) serveWith(ctx context.Context, h handler, listener net.Listener) {
	var calls sync.RWMutex
	routes := h.routes()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.TryRLock() {
				defer calls.RUnlock()
				routes.ServeHTTP(w, r)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}),
		BaseContext: func(net.Listener) context.Context { return context.WithValue(ctx, commandsKey{}, true) },
		ErrorLog:    log.New(io.Discard, "", 0), // every command first hangs up, to unlock the header
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	server.Serve(greeter{listener, slices.Concat(s.db.Header(), []byte{'\n'}), s.seed.tlsConfig(), ctx})
	calls.Lock()
}

// A greeter sends each caller the store's header on one line, so that the caller can unlock the seed. Then it speaks TLS.
type greeter struct {
	net.Listener
	greeting []byte
	config   *tls.Config
	ctx      context.Context
}

func (g greeter) Accept() (net.Conn, error) {
	// A failure to accept, such as a shortage of descriptors, passes.
	const pause = 100 * time.Millisecond
	for ; g.ctx.Err() == nil; time.Sleep(pause) {
		if conn, err := g.Listener.Accept(); err == nil {
			conn.Write(g.greeting)
			return tls.Server(conn, g.config), nil
		}
	}
	return nil, net.ErrClosed
}

// removeSocket leaves anything but a socket alone, since that could be another wallet or a mirror.
func removeSocket(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode()&os.ModeSocket == 0:
		return fmt.Errorf("%s has the name that the wallet's socket needs: rename it", path)
	}
	return os.Remove(path)
}

// makeDirBeside makes a private directory. A name of one letter in it is no longer than the socket's, whose length is limited.
func makeDirBeside(socket string) (dir string, err error) {
	const maxTries = 100
	for range maxTries {
		dir = strings.TrimSuffix(socket, "sock") + rand.Text()[:2]
		if err = os.Mkdir(dir, 0o700); !errors.Is(err, os.ErrExist) {
			break
		}
	}
	return dir, err
}

// listenPrivately makes a socket that only its owner has ever been able to open. It takes
// the place of any that is there, whose program has ended, since we have the store's lock.
func listenPrivately(socket string) (net.Listener, error) {
	if err := removeSocket(socket); err != nil {
		return nil, err
	}
	dir, err := makeDirBeside(socket)
	if err != nil {
		return nil, err
	}
	defer os.Remove(dir)
	made := filepath.Join(dir, "s")
	listener, err := net.Listen("unix", made)
	if err != nil {
		return nil, fmt.Errorf("%w: a socket's path can have about 100 bytes at most", err)
	}
	if err := errors.Join(os.Chmod(made, 0o600), os.Rename(made, socket)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
