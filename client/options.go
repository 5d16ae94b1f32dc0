package client

import "context"

// A call's options travel in its context, so that they also pass through whatever wraps a client.
type (
	twoSitesKey struct{}
	keptKey     struct{}
)

// WithOneSite returns a context under which [Client.Submit], [Client.Outcomes] and [Client.Coins] act as with [Config.OneSite].
func WithOneSite(ctx context.Context) context.Context {
	return context.WithValue(ctx, twoSitesKey{}, false)
}

// WithTwoSites returns a context under which those calls, and [Client.Audit] too, give only answers on which two sites
// agree, whatever the config says. Where no two do, the answer is "try again".
func WithTwoSites(ctx context.Context) context.Context {
	return context.WithValue(ctx, twoSitesKey{}, true)
}

func namesTwoSites(ctx context.Context) bool { return ctx.Value(twoSitesKey{}) == true }

func (c *Client) wantsTwoSites(ctx context.Context) bool {
	return namesTwoSites(ctx) || ctx.Value(twoSitesKey{}) == nil && !c.config.OneSite
}

// WithKeptPayments returns a context under which [Client.Submit] and [Client.Outcomes] act as with [Request.Kept].
func WithKeptPayments(ctx context.Context) context.Context {
	return context.WithValue(ctx, keptKey{}, true)
}

func callerKeeps(ctx context.Context) bool { return ctx.Value(keptKey{}) != nil }
