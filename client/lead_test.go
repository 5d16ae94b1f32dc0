package client

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// An ahead validator says by how many seconds its time is ahead of its host's clock.
type ahead struct {
	stub
	seconds string
}

func (a ahead) Info(ctx context.Context, r *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	response, err := a.stub.Info(ctx, r)
	response.Header().Set(api.ClockLeadHeader, a.seconds)
	return response, err
}

func TestALeadOfTheClustersTimeNeedsThreeSitesWord(t *testing.T) {
	c := withWindow(stubbed(t, slices.Repeat([][]stub{{{}}}, money.Sites)...), time.Minute, 0)
	for i, step := range []struct {
		site, seconds string
		want          time.Duration
	}{
		{"a", "9000", 0}, {"a", "9000", 0}, {"b", "9000", 0}, {"c", "", 0},
		{"d", "60", time.Minute}, {"d", "-5", 0},
	} {
		c.roster.conns = map[*rosterConn]*x509.Certificate{{}: {Subject: pkix.Name{CommonName: fmt.Sprint("validator-0-", step.site)}}}
		c.askListing(t.Context(), validator{provider: ahead{seconds: step.seconds}})
		if got := c.Info().ClockLead; got != step.want {
			t.Errorf("after answer %d the lead is %v, and not %v", i, got, step.want)
		}
	}
}
