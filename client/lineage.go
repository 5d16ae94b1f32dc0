package client

import (
	"context"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A lineageState is what the client knows of the issuers.
type lineageState struct {
	lineage *money.Lineage
	toldFor money.Owner // the issuer that was expected when a site last answered
	unknown bool        // another was expected when none last did
}

func (c *Client) issuers() (state lineageState) {
	if stored := c.lineage.Load(); stored != nil {
		state = *stored
	}
	return state
}

// learnLineage brings [Info.Lineage] up to date, unless no site answers in time. A lineage proves itself, so one site is enough.
func (c *Client) learnLineage(ctx context.Context) {
	info := c.Info()
	if info.Successor == (money.Owner{}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	longer, err := ask(ctx, c, infoTimeout, func(ctx context.Context, v validator) (*money.Lineage, error) {
		response, err := v.provider.Lineage(ctx, connect.NewRequest(&api.LineageRequest{KnownSuccessions: uint32(info.Lineage.Len())}))
		if err != nil || response.Msg.Lineage == "" {
			return nil, err
		}
		lineage := new(money.Lineage)
		if err := lineage.UnmarshalText([]byte(response.Msg.Lineage)); err != nil {
			return nil, err
		}
		return lineage, lineage.Verify(info.Network, info.Issuer)
	})
	state := c.issuers()
	if err == nil {
		state.toldFor = info.Successor
		if longer.Len() > state.lineage.Len() {
			state.lineage = longer
		}
	}
	state.unknown = state.toldFor != info.Successor
	c.lineage.Store(&state)
}
