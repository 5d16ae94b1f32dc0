package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/base/bbr"
	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// stepTimeout bounds whatever takes one round trip: TCP's handshake, that of TLS, a ping, or a call of Info.
	stepTimeout = timing.LongestRoundTrip + timing.Failover
	// connectTimeout bounds both handshakes.
	connectTimeout = 2 * stepTimeout
	// firstAnswerTimeout bounds a call of Info that has to open its connection.
	firstAnswerTimeout = connectTimeout + stepTimeout
	// pingAfter is how long a connection may be silent before it is tested. One that has a stream is heard sooner.
	pingAfter = api.IdleHeartbeatInterval + timing.Repeat
	// unusedAfter is how long a connection stays open with no call or stream.
	unusedAfter = 2 * timing.Recover
)

// LoadTLS reads a credential, which is a certificate and its key in one PEM
// file, and the certificate of the cluster's authority.
func LoadTLS(credentialPath, authorityPath string) (*tls.Config, error) {
	credential, err := tls.LoadX509KeyPair(credentialPath, credentialPath)
	if err != nil {
		return nil, fmt.Errorf("reading the credential %s: %w", credentialPath, err)
	}
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate: use the cluster's ca.pem", authorityPath)
	}
	return &tls.Config{Certificates: []tls.Certificate{credential}, RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// validatorsOnly adds a check of the server's role. Every node on a validator's host has
// a certificate for that host, so checking the host alone would let a shard's answer.
func validatorsOnly(given *tls.Config) *tls.Config {
	config := given.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if subject := state.PeerCertificates[0].Subject; !slices.Equal(subject.OrganizationalUnit, []string{"validator"}) {
			return fmt.Errorf("the server's certificate (%s) is not a validator's: check the address", subject)
		}
		if given.VerifyConnection != nil {
			return given.VerifyConnection(state)
		}
		return nil
	}
	return config
}

// offerTicket adds the ticket of the caller's certificate to a handshake: see [api.Ticket].
func offerTicket(config *tls.Config) {
	if leaf, err := x509.ParseCertificate(ownCertificate(config)); err == nil {
		config.NextProtos = []string{"h2", api.Ticket(leaf.SerialNumber.Text(16))}
	}
}

// distant is the key of a context's value that says whether a connection is a spare one to another site.
type distant struct{}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// dialers has one *[dial.Dialer] for each [stateDir], which all the clients of a process share.
var dialers sync.Map

// defaultDial remembers the validators' addresses, so that a client can start when no name server is left.
func defaultDial(state stateDir) dialFunc {
	var save func(dial.Hosts)
	if state != "" {
		save = func(hosts dial.Hosts) { _ = state.save(addressesFile, hosts) } // a failure costs only a look-up
	}
	shared, _ := dialers.LoadOrStore(state, dial.New(loadState[dial.Hosts](state, addressesFile), save))
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return shared.(*dial.Dialer).DialContext(ctx, network, address)
	}
}

func dialer(open dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := open(dial.Patiently(ctx), network, address) // other sites are asked meanwhile
		tcp, ok := conn.(*net.TCPConn)
		if err != nil || !ok {
			return conn, err
		}
		if ctx.Value(distant{}) == true { // BBR remembers a path's capacity while the connection is idle
			bbr.Use(tcp)
		}
		return bbr.Restarting(tcp), nil
	}
}

func newTransport(config Config) *http.Transport {
	t := &http.Transport{
		DialContext:         dialer(config.Dial),
		TLSClientConfig:     validatorsOnly(config.TLS),
		TLSHandshakeTimeout: stepTimeout,
		IdleConnTimeout:     unusedAfter,
		DisableCompression:  true,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: stepTimeout},
	}
	offerTicket(t.TLSClientConfig)
	t.Protocols.SetHTTP2(true)
	return t
}

// A validator is the services at one address.
type validator struct {
	site, address string
	provider      apiconnect.ProviderServiceClient
	audit         apiconnect.AuditServiceClient

	links *links // nil unless it is in use
}

func newValidator(transport http.RoundTripper, site, address string) validator {
	httpClient, url := &http.Client{Transport: transport}, "https://"+address
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), // hashes and signatures do not compress
		connect.WithReadMaxBytes(api.MaxResponseBytes),
	)
	return validator{
		site:     site,
		address:  address,
		provider: apiconnect.NewProviderServiceClient(httpClient, url, options),
		audit:    apiconnect.NewAuditServiceClient(httpClient, url, options),
	}
}

// A sharedConn is the one connection that all questions to a validator share, with its first stream.
//
// Left to itself, an [http.Transport] dials once for each request that finds no
// connection. After an outage that is thousands of handshakes at once, just when
// the validators can least afford them.
type sharedConn struct {
	client  *Client
	address string
	home    bool

	mu     sync.Mutex
	latest *dialling
}

type dialling struct {
	done  chan struct{} // closed once the rest is set
	conn  *http.ClientConn
	err   error
	ended time.Time
}

// RoundTrip implements [http.RoundTripper].
func (l *sharedConn) RoundTrip(request *http.Request) (*http.Response, error) {
	conn, err := l.open(request.Context())
	if err != nil {
		return nil, errors.Join(err, request.Body.Close())
	}
	return conn.RoundTrip(request)
}

func (l *sharedConn) open(ctx context.Context) (*http.ClientConn, error) {
	d := l.dial()
	select {
	case <-d.done:
		return d.conn, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// openAnother returns a connection that nobody shares.
func (l *sharedConn) openAnother(ctx context.Context) (*http.ClientConn, error) {
	return l.client.transport.NewClientConn(context.WithValue(ctx, distant{}, !l.home), "https", l.address)
}

// dial returns the attempt to connect that is under way or still good, or starts one.
func (l *sharedConn) dial() *dialling {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest != nil && !l.latest.stale() {
		return l.latest
	}
	d := &dialling{done: make(chan struct{})}
	l.latest = d
	go func() {
		defer close(d.done)
		ctx, cancel := context.WithTimeout(l.client.ctx, connectTimeout)
		defer cancel()
		if d.conn, d.err = l.openAnother(ctx); d.err == nil {
			forget := context.AfterFunc(l.client.ctx, func() { d.conn.Close() })
			d.conn.SetStateHook(func(conn *http.ClientConn) {
				if conn.Err() != nil {
					forget()
				}
			})
		}
		d.ended = time.Now()
	}()
	return d
}

// stale reports whether the connection is broken or used up, or a failure is old
// enough to try again.
func (d *dialling) stale() bool {
	select {
	case <-d.done:
		if d.err != nil {
			return time.Since(d.ended) > minRedialDelay
		}
		return d.conn.Err() != nil || d.conn.Available()+d.conn.InFlight() == 0
	default:
		return false
	}
}
