package client

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

// A Listing is what the cluster's directory says of a provider. It is empty for a name that none has.
type Listing struct {
	Addresses []string // at which it takes receipts, as host:port
	Serials   []string // of its credentials that are accepted
}

// Directory looks a provider up. It always takes two sites' word, so that a stolen validator can send nobody to a host of its own choosing.
func (c *Client) Directory(ctx context.Context, provider string) (Listing, error) {
	type words struct{ addresses, serials string } // which can be compared
	answers, err := askTwo(ctx, c, 1, requestOverheadBytes+len(provider), func(ctx context.Context, v validator) ([]any, error) {
		response, err := v.provider.Directory(ctx, connect.NewRequest(&api.DirectoryRequest{Provider: provider}))
		if err != nil {
			return nil, err
		}
		return []any{words{strings.Join(response.Msg.Addresses, " "), strings.Join(response.Msg.Serials, " ")}}, nil
	})
	if err != nil {
		return Listing{}, err
	}
	said, isAgreed := answers[0].(words)
	if !isAgreed {
		return Listing{}, errors.New("no two sites agree on the directory, which may be changing: try again")
	}
	return Listing{strings.Fields(said.addresses), strings.Fields(said.serials)}, nil
}
