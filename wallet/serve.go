package wallet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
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
	NewRequest(reference string, amount uint64, expires time.Time) (Request, error)
	Accept() error

	Pay(ctx context.Context, c Cluster, to money.Owner, amount uint64, options ...PayOption) (Payment, error)
	PayRequest(ctx context.Context, c Cluster, r Request, options ...PayOption) (Payment, error)
	PayRefund(ctx context.Context, c Cluster, coin money.Coin, to money.Owner, options ...PayOption) (Payment, error)
	Cancel(ctx context.Context, c Cluster, id money.ID) (Payment, error)
	Receive(ctx context.Context, c Cluster, r Receipt) (Request, error)
	Resume(ctx context.Context, c Cluster) error
	Merge(ctx context.Context, c Cluster) (merged bool, _ error)
	Check(ctx context.Context, c Cluster) error
}

// ErrNotServed means that no running program serves a store.
var ErrNotServed = errors.New("no program is serving the wallet file")

// A call names a method, and has whichever arguments that takes.
type call struct {
	Method, Owner string
	To            money.Owner `json:",omitzero"`
	Amount        uint64      `json:",omitzero"`
	Reference     string      `json:",omitzero"`
	Expires       time.Time   `json:",omitzero"`
	Request       Request     `json:",omitzero"`
	Receipt       Receipt     `json:",omitzero"`
	Coin          money.Coin  `json:",omitzero"`
	ID            money.ID    `json:",omitzero"`
	Key           *string     `json:",omitzero"`
}

// unasked is for an error that kept a call from its wallet, which alone knows whether the call is a repeat.
func (k call) unasked(err error) error {
	if k.Key != nil || k.Method == "PayRequest" || k.Method == "PayRefund" {
		return maybePaid(err)
	}
	return err
}

type reply struct {
	Value any
	Error *flatError
}

// A flatError is an error's text, and those of the package's errors that it is.
type flatError struct {
	Text  string
	Kinds []string
}

func (e *flatError) Error() string        { return e.Text }
func (e *flatError) Is(target error) bool { return slices.Contains(e.Kinds, target.Error()) }

func replyOf(value any, err error) reply {
	if err == nil {
		return reply{Value: value}
	}
	e := &flatError{Text: err.Error()}
	for _, kind := range []error{ErrPending, ErrStale, ErrDamaged, ErrMended, ErrReceived, ErrMismatch, ErrDoubtful, ErrConflict, ErrMaybePaid} {
		if errors.Is(err, kind) {
			e.Kinds = append(e.Kinds, kind.Error())
		}
	}
	if p, _ := value.(Payment); p.Inputs == nil { // only a payment means anything beside an error
		value = nil
	}
	return reply{value, e}
}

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
	s.serve(ctx, c, listener)
	// The store may have been closed, and be served by another call by now. Its socket could even have our inode's number.
	if named, err := os.Lstat(socket); err == nil && os.SameFile(ours, named) && ours.ModTime().Equal(named.ModTime()) {
		removeSocket(socket)
	}
	return nil
}

func (s *Store) serve(ctx context.Context, c Cluster, listener net.Listener) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var calls sync.WaitGroup
	defer calls.Wait()
	config := s.seed.tlsConfig()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			calls.Go(func() { s.serveCall(ctx, c, conn, config) })
		} else if ctx.Err() == nil {
			time.Sleep(acceptPause)
		}
	}
}

// acceptPause follows a failure to accept, such as a shortage of descriptors, which passes.
const acceptPause = 100 * time.Millisecond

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

// serveCall sends the store's header on one line, so that the caller can unlock the seed.
// Then, within TLS, it reads one call and writes its reply.
func (s *Store) serveCall(ctx context.Context, c Cluster, conn net.Conn, config *tls.Config) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Write(slices.Concat(s.db.Header(), []byte{'\n'}))
	secure := tls.Server(conn, config)
	var k call
	if json.NewDecoder(secure).Decode(&k) != nil {
		return
	}
	// A caller that has gone will look for its payment, and pay again if it finds none. So none may begin later.
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		io.Copy(io.Discard, secure)
		cancel()
	}()
	json.NewEncoder(secure).Encode(replyOf(s.run(callCtx, c, k)))
}

func (s *Store) run(ctx context.Context, c Cluster, k call) (any, error) {
	switch k.Method {
	case "Owners":
		return s.Owners()
	case "AddWallet":
		_, err := s.AddWallet(k.Owner)
		return nil, err
	case "AddWalletExactly":
		_, err := s.AddWalletExactly(k.Owner)
		return nil, err
	}
	w, err := s.Wallet(k.Owner)
	if err != nil {
		return nil, k.unasked(err)
	}
	var options []PayOption
	if k.Key != nil {
		options = append(options, WithKey(*k.Key))
	}
	switch k.Method {
	case "Name":
		return w.name, nil
	case "Balance":
		return w.Balance()
	case "Payments":
		return w.Payments()
	case "Requests":
		return w.Requests()
	case "Receipts":
		return w.Receipts()
	case "Refunds":
		return w.Refunds()
	case "Request":
		return w.Request(k.Reference)
	case "NewRequest":
		return w.NewRequest(k.Reference, k.Amount, k.Expires)
	case "Accept":
		return nil, w.Accept()
	case "Pay":
		return w.Pay(ctx, c, k.To, k.Amount, options...)
	case "PayRequest":
		return w.PayRequest(ctx, c, k.Request, options...)
	case "PayRefund":
		return w.PayRefund(ctx, c, k.Coin, k.To, options...)
	case "Cancel":
		return w.Cancel(ctx, c, k.ID)
	case "Receive":
		return w.Receive(ctx, c, k.Receipt)
	case "Resume":
		return nil, w.Resume(ctx, c)
	case "Merge":
		return w.Merge(ctx, c)
	case "Check":
		return nil, w.Check(ctx, c)
	}
	return nil, fmt.Errorf("the program that has the wallet open does not know %q: upgrade it", k.Method)
}
