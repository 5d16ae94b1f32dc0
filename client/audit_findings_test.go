//go:build findings

package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

// auditCuts is a cluster whose audits take a minute each, and each find one more mint.
// A caller begins one at once if none is running, and otherwise shares the next.
type auditCuts struct {
	mu   sync.Mutex
	last time.Time
}

func (c *auditCuts) next() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now, end := time.Now(), c.last.Add(time.Minute); !now.Before(end) {
		c.last = now
	} else if !now.Before(c.last) {
		c.last = end
	}
	return c.last
}

type cutAuditor struct {
	stub
	cuts *auditCuts
}

func (a cutAuditor) RunAudit(context.Context, *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	cut := a.cuts.next()
	time.Sleep(time.Until(cut) + time.Minute)
	return connect.NewResponse(&api.RunAuditResponse{Audit: &api.Audit{Balanced: true, Minted: cut.String()}}), nil
}

// Bug 2082. In every round, one site's call begins an audit and the other's waits for the next.
func TestTheOnlyTwoSitesThatAnswerAgreeOnAnAuditWhileTheIssuerMints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := []stub{{down: connect.CodeUnavailable}}
		c, cuts := stubbed(t, []stub{{}}, []stub{{}}, lost, lost, lost), new(auditCuts)
		for _, site := range (*c.bySite.Load())[:2] {
			site[0].audit = cutAuditor{cuts: cuts}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := c.Audit(WithTwoSites(ctx)); err != nil {
			t.Errorf("the audit ends with %v", err)
		}
	})
}
