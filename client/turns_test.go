package client_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
)

// A judge gives every advance the same verdict.
type judge struct {
	*fakeSite
	verdict turn.Verdict
}

func (j judge) Advance(context.Context, *connect.Request[api.AdvanceRequest]) (*connect.Response[api.AdvanceResponse], error) {
	return connect.NewResponse(&api.AdvanceResponse{Verdict: api.TurnVerdict(j.verdict)}), nil
}

func TestOneSiteNeitherGivesNorTakesATurn(t *testing.T) {
	for _, truth := range []turn.Verdict{turn.Won, turn.Lost, turn.Unknown} {
		for _, lie := range []turn.Verdict{turn.Won, turn.Lost, turn.Restored, turn.NotInUse, 99} {
			memnet.Run(t, func(t *testing.T) {
				sites, config := startFakeClusterFor(t, protocol.Validator)
				defer sites.stop()
				for i, site := range sites {
					var handler http.Handler
					if _, handler = apiconnect.NewProviderServiceHandler(judge{site, truth}); i == 0 {
						_, handler = apiconnect.NewProviderServiceHandler(judge{site, lie})
					}
					site.server.Config.Handler = handler
				}
				c, err := client.Dial(t.Context(), config)
				if err != nil {
					t.Fatal(err)
				}
				defer c.Close()
				if answer, err := c.Advance(t.Context(), nil); err != nil || answer.Verdict != truth {
					t.Errorf("the home site says %d and the others %d, and the client %d, %v", lie, truth, answer.Verdict, err)
				}
			})
		}
	}
}
