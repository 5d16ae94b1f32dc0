package client

import (
	"context"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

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
	if err == nil && longer.Len() > info.Lineage.Len() {
		c.lineage.Store(longer)
	}
}
