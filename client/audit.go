package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

var errAuditAlone = connect.NewError(connect.CodeUnavailable, errors.New("no second site has found the same totals"))

// Audit totals the money in existence, which needs the auditor's role. If the audit fails
// at one site, it tries the others in turn. After an error it is safe to try again.
//
// Under [WithTwoSites], it returns an audit that balances only once two sites have each run one, with the same totals.
func (c *Client) Audit(ctx context.Context) (*api.Audit, error) {
	var tried []string
	var failures []error
	balanced := map[string]*api.Audit{} // by the site whose certificate each came under
	for range c.config.Sites {
		// An audit can take a minute, so lateness says nothing. Find a live validator, and ask only it.
		live, err := c.liveValidator(ctx, tried)
		if err != nil {
			return nil, errors.Join(append(failures, err)...)
		}
		giver := live.site
		response, err := live.audit.RunAudit(context.WithValue(ctx, giverKey{}, &giver), connect.NewRequest(&api.RunAuditRequest{}))
		if err == nil {
			audit := response.Msg.Audit
			if !namesTwoSites(ctx) || !audit.GetBalanced() {
				return audit, nil
			}
			for site, other := range balanced {
				if site != giver && sameTotals(audit, other) {
					return audit, nil
				}
			}
			balanced[giver], err = audit, errAuditAlone
		}
		// A site that is cut off from the others is live too, and would be found again.
		tried, failures = append(tried, live.site), append(failures, fmt.Errorf("auditing at site %s: %w", live.site, err))
		if ctx.Err() != nil {
			break
		}
	}
	return nil, errors.Join(failures...)
}

func sameTotals(a, b *api.Audit) bool {
	return a.Minted == b.Minted && a.Redeemed == b.Redeemed && a.UnspentValue == b.UnspentValue
}
