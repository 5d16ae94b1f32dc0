package client_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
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

// A listingSite is a fakeSite that gives a list of validators, and counts the questions that reach it.
type listingSite struct {
	fakeSite
	entry     *api.ValidatorAddress
	authority *pki.Authority
	list      atomic.Pointer[api.InfoResponse]
	lookups   atomic.Int32
	asked     atomic.Int32 // for the list
	delay     atomic.Int64 // before it gives the list
}

func (s *listingSite) Info(ctx context.Context, r *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	response, err := s.fakeSite.Info(ctx, r)
	list := s.list.Load()
	s.asked.Add(1)
	time.Sleep(time.Duration(s.delay.Load()))
	response.Msg.Address, response.Msg.Validators, response.Msg.MapVersion = s.entry.Address, list.Validators, list.MapVersion
	response.Msg.KeyVersion, response.Msg.Roll = list.KeyVersion, list.Roll
	return response, err
}

func (s *listingSite) Coins(ctx context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	s.lookups.Add(1)
	return s.fakeSite.Coins(ctx, r)
}

func startListingSite(t *testing.T, authority *pki.Authority, node protocol.Node) *listingSite {
	credential, _ := authority.IssueNode(node, 1, "127.0.0.1")
	site := &listingSite{authority: authority}
	site.version.Store(money.Version)
	_, handler := apiconnect.NewProviderServiceHandler(site)
	site.server = httptest.NewUnstartedServer(handler)
	site.server.Listener.Close()
	listener, err := memnet.Listen(t)
	if err != nil {
		t.Fatal(err)
	}
	site.server.Listener = listener
	site.server.EnableHTTP2, site.server.TLS = true, credential.ServerConfig()
	site.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	site.server.StartTLS()
	t.Cleanup(site.server.Close)
	site.entry = &api.ValidatorAddress{Site: node.Site.String(), Address: site.server.Listener.Addr().String(), Serial: credential.Serial}
	return site
}

// startWithThief starts five sites. The client's home says that it is every site's only validator, in the largest version.
func startWithThief(t *testing.T) (sites []*listingSite, config client.Config) {
	authority, _ := pki.NewAuthority("test") // these fail only if the system has no randomness
	provider, _ := authority.Issue(protocol.Provider, "first-bank")
	config = client.Config{Network: network, TLS: provider.ClientConfig(), StateDir: t.TempDir(), Dial: memnet.Dialer(t)}
	lie := &api.InfoResponse{MapVersion: math.MaxUint64, KeyVersion: 9}
	for at := range protocol.Site(protocol.Sites) {
		site := startListingSite(t, authority, protocol.Node{Role: protocol.Validator, Site: at})
		sites, config.Sites = append(sites, site), append(config.Sites, client.Site{Name: at.String(), Validators: []string{site.entry.Address}})
		lie.Validators = append(lie.Validators, &api.ValidatorAddress{Site: at.String(), Address: sites[0].entry.Address, Serial: sites[0].entry.Serial})
	}
	sites[0].list.Store(lie)
	return sites, config
}

// distrusts reports whether Dial failed for want of a list. It gives the same error, with more, if it has reached no site.
func distrusts(err error) bool {
	return errors.Is(err, client.ErrTooFewSites) && !strings.Contains(err.Error(), "no site answered")
}

// publish has all but the thief list some of the sites.
func publish(sites []*listingSite, version uint64, listed []*listingSite) {
	list := &api.InfoResponse{MapVersion: version}
	for _, site := range listed {
		list.Validators = append(list.Validators, site.entry)
	}
	for _, site := range sites[1:] {
		site.list.Store(list)
	}
}

// asksThief reports whether a look-up reaches the home site.
func asksThief(t *testing.T, c *client.Client, thief *listingSite) bool {
	before := thief.lookups.Load()
	if states, err := c.Coins(t.Context(), money.Coin{}); err != nil || !slices.Equal(states, []api.CoinState{api.CoinState_COIN_STATE_UNSPENT}) {
		t.Fatalf("a look-up got %v, %v", states, err)
	}
	return thief.lookups.Load() > before
}

func TestAStartingClientAsksNoRevokedValidator(t *testing.T) {
	for _, lost := range []int{0, 2} {
		sites, config := startWithThief(t)
		publish(sites, 2, sites[1:])
		for _, site := range sites[len(sites)-lost:] {
			site.server.Close()
		}
		c, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		if asksThief(t, c, sites[0]) {
			t.Errorf("with %d sites lost, the client asked the thief", lost)
		}
		c.Close()
	}
}

func TestOneAddressThatWorksIsEnoughToFindTheOthers(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 2, sites[1:])
	for i := 2; i < len(sites); i++ {
		config.Sites[i].Validators = []string{"127.0.0.1:1"}
	}
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	sites[1].server.CloseClientConnections()
	sites[1].server.Close()
	if asksThief(t, c, sites[0]) {
		t.Error("the client asked the thief")
	}
}
