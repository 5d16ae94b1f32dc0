package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/money"
)

// A stub is a validator that the client calls with no network. Its clock is an hour ahead.
type stub struct {
	apiconnect.ProviderServiceClient
	apiconnect.AuditServiceClient
	down   connect.Code  // with which a call fails, if its port is closed or its packets are dropped
	cutOff bool          // from the other sites, so it answers Info and can finish no audit
	delay  time.Duration // of Info
}

func (s stub) Info(ctx context.Context, _ *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	if s.down != 0 {
		return nil, connect.NewError(s.down, errors.New("no connection"))
	}
	if s.delay > 0 { // timers that are due at once crash the race detector under synctest
		select {
		case <-time.After(s.delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return connect.NewResponse(&api.InfoResponse{
		Network: money.Network{}.String(), ProtocolVersion: money.Version, Issuer: money.PublicKey{1}.Owner().String(), ServerTime: time.Now().Add(time.Hour).Unix(),
	}), nil
}

func (s stub) RunAudit(context.Context, *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	if s.cutOff {
		return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("the audit did not finish"))
	}
	return connect.NewResponse(&api.RunAuditResponse{Audit: &api.Audit{Balanced: true}}), nil
}

func stubbed(t *testing.T, sites ...[]stub) *Client {
	c := &Client{ctx: t.Context(), epoch: time.Now()}
	all := make([][]validator, len(sites))
	for i, site := range sites {
		name := string(rune('a' + i))
		c.config.Sites = append(c.config.Sites, Site{Name: name})
		for _, s := range site {
			all[i] = append(all[i], validator{site: name, provider: s, audit: s})
		}
	}
	c.bySite.Store(&all)
	return c
}

// The sites that are cut off are near the auditor, so they are the first to answer, whichever is asked first.
func TestAnAuditGoesRoundSitesThatAreCutOffFromTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := []stub{{cutOff: true}}, []stub{{delay: 10 * infoTimeout}}
		if audit, err := stubbed(t, near, near, far, far, far).Audit(t.Context()); err != nil || !audit.Balanced {
			t.Errorf("got %v, %v", audit, err)
		}
		if _, err := stubbed(t, near, near, near, near, near).Audit(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with every site cut off: got %v", err)
		}
	})
}

func TestASiteTellsTheTimeThoughOneOfItsValidatorsHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := stubbed(t, slices.Repeat([][]stub{{{delay: time.Hour}, {}}}, money.Sites)...)
		for range 50 {
			if offsets := c.readClocks(t.Context()); len(offsets) < 3 {
				t.Fatalf("only %d sites told the time", len(offsets))
			}
		}
	})
}

func TestASiteAnswersWhileAnyOfItsValidatorsDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := slices.Repeat([][]stub{{{down: connect.CodeUnavailable}, {}, {down: connect.CodeDeadlineExceeded}}}, money.Sites)
		for range 200 { // the validators are picked at random
			c := stubbed(t, sites...)
			if _, err := ask(t.Context(), c, infoTimeout, c.fetchInfo); err != nil {
				t.Fatal(err)
			}
			if offsets := c.readClocks(t.Context()); len(offsets) < 3 {
				t.Fatalf("only %d sites told the time", len(offsets))
			}
		}
	})
}
