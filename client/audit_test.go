package client

import (
	"context"
	"testing"
	"testing/synctest"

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
