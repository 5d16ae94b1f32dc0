package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

var errAuditAlone = connect.NewError(connect.CodeUnavailable, errors.New("no second site has found the same totals"))

// Audit totals the money in existence, which needs the auditor's role. If the audit fails
// at one site, it tries the others in turn. After an error it is safe to try again.
//
// Under [WithTwoSites], it returns an audit that balances only once two sites have each run one, with the same totals. If the first two differ, it asks all sites at once.
func (c *Client) Audit(ctx context.Context) (*api.Audit, error) {
	var tried []string
	a := auditing{twoSites: namesTwoSites(ctx)}
	for range c.config.Sites {
		if len(a.balanced) >= 2 && ctx.Err() == nil {
			if audit := c.auditEverywhere(ctx, &a); audit != nil {
				return audit, nil
			}
			continue
		}
		// An audit can take a minute, so lateness says nothing. Find a live validator, and ask only it.
		live, err := c.liveValidator(ctx, tried)
		if err != nil {
			return nil, errors.Join(append(a.failures, err)...)
		}
		if result := runAudit(ctx, live); a.decides(result) {
			return result.audit, nil
		}
		// A site that is cut off from the others is live too, and would be found again.
		if tried = append(tried, live.site); ctx.Err() != nil {
			break
		}
	}
	return nil, errors.Join(a.failures...)
}

// auditEverywhere asks all sites at once, and returns the audit that decides, or nil. It is for when two sites' totals have differed, as they
// do if money is minted between their audits. Callers that wait at the same time share a cut, and so find the same totals.
func (c *Client) auditEverywhere(ctx context.Context, a *auditing) *api.Audit {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sites := c.validators()
	results := make(chan siteAudit, len(sites))
	for _, site := range sites {
		go func() {
			live := askAny(ctx, c, site, func(ctx context.Context, v validator) *validator {
				if _, err := c.fetchInfo(ctx, v); err != nil {
					return nil
				}
				return &v
			})
			if live == nil {
				results <- siteAudit{site: site[0].site, err: errors.New("no validator answers")}
			} else {
				results <- runAudit(ctx, *live)
			}
		}()
	}
	for range sites {
		if result := <-results; a.decides(result) {
			return result.audit
		}
	}
	return nil
}

// A siteAudit is one site's answer.
type siteAudit struct {
	site  string
	giver string // the site whose certificate it came under
	audit *api.Audit
	err   error
}

func runAudit(ctx context.Context, v validator) siteAudit {
	giver := v.site
	response, err := v.audit.RunAudit(context.WithValue(ctx, giverKey{}, &giver), connect.NewRequest(&api.RunAuditRequest{}))
	if err != nil {
		return siteAudit{site: v.site, err: err}
	}
	return siteAudit{site: v.site, giver: giver, audit: response.Msg.Audit}
}

// An auditing is what one call of [Client.Audit] has heard so far.
type auditing struct {
	twoSites bool
	balanced []siteAudit
	failures []error
}

// decides takes an answer, and reports whether it is the call's result.
func (a *auditing) decides(r siteAudit) bool {
	if r.err == nil {
		agrees := func(other siteAudit) bool { return other.giver != r.giver && sameTotals(r.audit, other.audit) }
		if !a.twoSites || !r.audit.GetBalanced() || slices.ContainsFunc(a.balanced, agrees) {
			return true
		}
		a.balanced, r.err = append(a.balanced, r), errAuditAlone
	}
	a.failures = append(a.failures, fmt.Errorf("auditing at site %s: %w", r.site, r.err))
	return false
}

func sameTotals(a, b *api.Audit) bool {
	return a.Minted == b.Minted && a.Redeemed == b.Redeemed && a.UnspentValue == b.UnspentValue
}
