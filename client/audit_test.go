package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

// An auditorSaying is a validator whose every audit has one result.
type auditorSaying struct {
	stub
	audit *api.Audit
}

func (a auditorSaying) RunAudit(context.Context, *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	return connect.NewResponse(&api.RunAuditResponse{Audit: a.audit}), nil
}

// The liar is the first to answer, whichever site is asked first.
func TestOneSiteCannotMakeUpAnAuditThatBalances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, truth := range []*api.Audit{{Balanced: true, Minted: "9"}, {Minted: "5"}, nil} {
			far := []stub{{delay: 10 * infoTimeout, cutOff: true}}
			c := stubbed(t, []stub{{}}, far, far, far, far)
			sites := *c.bySite.Load()
			sites[0][0].audit = auditorSaying{audit: &api.Audit{Balanced: true, Minted: "5"}}
			if truth != nil {
				sites[1][0].audit, sites[2][0].audit = auditorSaying{audit: truth}, auditorSaying{audit: truth}
			}
			if got, err := c.Audit(WithTwoSites(t.Context())); got != truth || truth == nil && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("got %v, %v, want %v", got, err, truth)
			}
		}
	})
}

// A mintingAuditor's cluster numbers its audits, each of which takes a minute and finds one more mint. A caller shares the next to begin.
type mintingAuditor struct{ stub }

func (mintingAuditor) RunAudit(ctx context.Context, _ *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	cut := time.Now().Truncate(time.Minute).Add(time.Minute)
	select {
	case <-time.After(time.Until(cut) + time.Minute):
		return connect.NewResponse(&api.RunAuditResponse{Audit: &api.Audit{Balanced: true, Minted: cut.String()}}), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Bug 2082.
func TestTwoSitesAgreeOnAnAuditWhileTheIssuerMints(t *testing.T) {
	for name, rest := range map[string][]stub{"up": {{}}, "lost": {{down: connect.CodeUnavailable}}, "hung": {{delay: time.Hour}}} {
		synctest.Test(t, func(t *testing.T) {
			c := stubbed(t, []stub{{}}, []stub{{}}, []stub{{}}, rest, rest)
			sites := *c.bySite.Load()
			for _, site := range sites {
				site[0].audit = mintingAuditor{}
			}
			sites[1][0].audit = auditorSaying{audit: &api.Audit{Balanced: true, Minted: "a lie"}}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			if got, err := c.Audit(WithTwoSites(ctx)); err != nil || got.Minted == "a lie" {
				t.Errorf("with two sites %s: got %v, %v", name, got, err)
			}
		})
	}
}
