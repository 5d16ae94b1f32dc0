package client_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var network = money.Network{7}

// A fakeSite is a validator with real TLS and HTTP/2. It confirms every payment, unless told otherwise.
type fakeSite struct {
	apiconnect.UnimplementedProviderServiceHandler
	server   *httptest.Server
	version  atomic.Uint32
	reason   atomic.Int32
	skew     atomic.Int64 // of its clock, as a duration
	denies   atomic.Bool  // it refuses the caller's credential
	vanished atomic.Bool  // its packets are dropped, with no reset

	expected     atomic.Value // the address of an issuer, if any
	tellsLineage atomic.Bool

	firstBytes [256]atomic.Bool // with which the payments that it was sent began
}

type fakeCluster []*fakeSite

func startFakeCluster() (fakeCluster, client.Config) { return startFakeClusterAs(protocol.Validator) }

// startFakeClusterAs gives the sites the certificates of some role.
func startFakeClusterAs(role protocol.Role) (fakeCluster, client.Config) {
	return startFakeClusterFor(nil, role)
}

// startFakeClusterFor puts the sites on a test's own network, if it has one.
func startFakeClusterFor(t testing.TB, role protocol.Role) (fakeCluster, client.Config) {
	var sites fakeCluster
	authority, _ := pki.NewAuthority("test") // these fail only if the system has no randomness
	provider, _ := authority.Issue(protocol.Provider, "first-bank")
	config := client.Config{Network: network, TLS: provider.ClientConfig()}
	if config.Stateless = t == nil; t != nil {
		config.StateDir = t.TempDir()
	}
	byAddress := make(map[string]*fakeSite)
	for at, name := range []string{"a", "b", "c", "d", "e"} {
		node, _ := authority.Issue(role, protocol.Node{Role: role, Site: protocol.Site(at)}.String(), "127.0.0.1")
		site := new(fakeSite)
		site.version.Store(money.Version)
		site.reason.Store(int32(api.Reason_REASON_SETTLED))
		_, handler := apiconnect.NewProviderServiceHandler(site)
		site.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if site.denies.Load() {
				connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, errors.New("the credential is revoked")))
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		site.server.Listener.Close()
		listener, err := memnet.Listen(t)
		if err != nil {
			panic(err)
		}
		site.server.Listener = listener
		site.server.EnableHTTP2 = true
		site.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		site.server.TLS = node.ServerConfig()
		site.server.StartTLS()
		address := site.server.Listener.Addr().String()
		sites, byAddress[address] = append(sites, site), site
		config.Sites = append(config.Sites, client.Site{Name: name, Validators: []string{address}})
	}
	dial := memnet.Dialer(t)
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return lossyConn{conn, &byAddress[address].vanished}, nil
	}
	return sites, config
}

func (c fakeCluster) stop() {
	for _, site := range c {
		site.server.CloseClientConnections()
		site.server.Close()
	}
}

type lossyConn struct {
	net.Conn
	vanished *atomic.Bool
}

func (c lossyConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.vanished.Load() {
			return n, err
		}
	}
}

func (c lossyConn) Write(b []byte) (int, error) {
	if c.vanished.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (s *fakeSite) Info(context.Context, *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	expected, _ := s.expected.Load().(string)
	return connect.NewResponse(&api.InfoResponse{
		ExpectedIssuer:         expected,
		Network:                network.String(),
		ProtocolVersion:        s.version.Load(),
		Issuer:                 money.PublicKey{1}.Owner().String(),
		AdmissionWindowSeconds: 300,
		ServerTime:             time.Now().Add(time.Hour + time.Duration(s.skew.Load())).Unix(),
	}), nil
}

// Coins finds unspent the coins of even value.
func (s *fakeSite) Coins(_ context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	response := new(api.CoinsResponse)
	for _, coin := range r.Msg.Coins {
		response.States = append(response.States, api.CoinState_COIN_STATE_UNSPENT+api.CoinState(coin.Value%2))
	}
	return connect.NewResponse(response), nil
}

func (s *fakeSite) SubmitStream(ctx context.Context, call *connect.BidiStream[api.SubmitStreamRequest, api.SubmitStreamResponse]) error {
	batchSizes := make(chan int, 1)
	batchSizes <- 0
	go func() {
		for request, err := call.Receive(); err == nil; request, err = call.Receive() {
			for _, raw := range request.Payments {
				s.firstBytes[raw[0]].Store(true)
			}
			select {
			case batchSizes <- len(request.Payments):
			case <-ctx.Done():
			}
		}
	}()
	for next := uint64(0); ; {
		response := new(api.SubmitStreamResponse)
		select {
		case size := <-batchSizes:
			for range size {
				response.Numbers = append(response.Numbers, next)
				response.Reasons = append(response.Reasons, api.Reason(s.reason.Load()))
				next++
			}
		case <-time.After(api.HeartbeatInterval):
		case <-ctx.Done():
			return nil
		}
		if err := call.Send(response); err != nil {
			return err
		}
	}
}
