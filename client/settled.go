package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// SettledAt returns the cluster's time, to the second, at which each of some mints, redeems or successions was confirmed. It takes two sites' word.
// A time is zero if they do not give it: for any other payment, for an order that settled below level 3 or that a restore has redone,
// or once about a thousand later ones have settled at its coordinator.
func (c *Client) SettledAt(ctx context.Context, refs ...money.Ref) (times []time.Time, _ error) {
	for chunk := range slices.Chunk(refs, api.MaxProofs) {
		request := new(api.ProofsRequest)
		for _, ref := range chunk {
			request.Refs = append(request.Refs, api.NewRef(ref))
		}
		seconds, err := askTwo(ctx, c, len(chunk), requestOverheadBytes+len(chunk)*len(money.Digest{}), func(ctx context.Context, v validator) (seconds []any, _ error) {
			response, err := v.provider.Proofs(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			for _, proof := range response.Msg.Proofs {
				seconds = append(seconds, settledAt(proof.GetAttestations()))
			}
			return seconds, nil
		})
		if err != nil {
			return nil, err
		}
		for _, said := range seconds {
			var at time.Time
			if unix, isAgreed := said.(int64); isAgreed && unix != 0 {
				at = time.Unix(unix, 0)
			}
			times = append(times, at)
		}
	}
	return times, nil
}

// settledAt returns a time that the replicas of two sites give, or zero.
func settledAt(words []*api.Attestation) int64 {
	for _, a := range words {
		seconds := func(b *api.Attestation) bool {
			return b.GetSite() != a.GetSite() && b.GetSettledAt() == a.GetSettledAt()
		}
		if a.GetSettledAt() != 0 && slices.ContainsFunc(words, seconds) {
			return a.GetSettledAt()
		}
	}
	return 0
}
