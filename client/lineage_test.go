package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/money"
)

func (s *fakeSite) Lineage(context.Context, *connect.Request[api.LineageRequest]) (*connect.Response[api.LineageResponse], error) {
	if !s.tellsLineage.Load() {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("as in 1bac1a95"))
	}
	return connect.NewResponse(new(api.LineageResponse)), nil
}

func TestTheLineageIsUnknownUntilASiteHasToldItSinceTheIssuerWasExpected(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startWithThief(t)
		version := uint64(2)
		publish(sites, version, sites)
		if dial(t, config).Info().LineageUnknown {
			t.Error("it is unknown though no issuer was ever expected")
		}
		expect := func() {
			address := money.GenerateKey().Owner().String()
			for _, site := range sites {
				site.expected.Store(address)
			}
			version++
			publish(sites, version, sites)
		}
		expect()
		c := dial(t, config)
		want := func(when string, unknown bool) {
			if time.Sleep(30 * time.Second); c.Info().LineageUnknown != unknown {
				t.Errorf("%s, unknown is %t", when, !unknown)
			}
		}
		want("before any site has told it", true)
		sites[3].tellsLineage.Store(true)
		want("once one has", false)
		sites[3].tellsLineage.Store(false)
		want("when that one fails again", false)
		expect()
		want("when another issuer is expected", true)
	})
}
