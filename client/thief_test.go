package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// The thief is nearest. It says that the other sites have moved to more ports of its own, and gives another list at each.
func TestAThiefWithManyPortsDoesNotCrowdOutTheTrueList(t *testing.T) {
	sites, config := startWithThief(t)
	publish(sites, 2, sites[1:])
	thief, near := sites[0], map[string]bool{sites[0].entry.Address: true}
	for i, entry := range thief.list.Load().Validators[1:] {
		port := &listingSite{entry: entry}
		port.version.Store(money.Version)
		port.list.Store(&api.InfoResponse{KeyVersion: uint32(100 + i)})
		_, handler := apiconnect.NewProviderServiceHandler(port)
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: thief.server.TLS.Certificates}
		server.StartTLS()
		t.Cleanup(server.Close)
		entry.Address = server.Listener.Addr().String()
		near[entry.Address] = true
	}
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !near[address] {
			time.Sleep(300 * time.Millisecond)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if asksThief(t, c, thief) {
		t.Error("the client asked a revoked validator, though four sites agree")
	}
}
