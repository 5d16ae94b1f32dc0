package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/money"
)

// This file encodes the questions about outcomes and coins. They are packed for a validator whose last answer said that it takes
// them so. One that has since gone back to an earlier release sees no question and gives no answer, which counts as a failure.

// itemsPerQuestion keeps a request within api.MaxRequestBytes, even if every
// coin has the longest possible address.
const itemsPerQuestion = 1024

// requestOverheadBytes is about what a request's headers and framing take.
const requestOverheadBytes = 128

func (c *Client) takesPacked(v validator) bool {
	takes, _ := c.packers.Load(v.address)
	return takes == true
}

func (c *Client) askOutcomes(ctx context.Context, refs []money.Ref) ([]Result, error) {
	return askEach(ctx, c, refs, outcomesRequest, func(ctx context.Context, v validator, request *api.OutcomesRequest) ([]Result, error) {
		response, err := v.provider.Outcomes(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		c.packers.Store(v.address, response.Msg.TakesPacked)
		noteHeld(ctx, response.Msg.HeldMillis)
		reasons := response.Msg.Reasons
		for _, outcome := range response.Msg.Outcomes {
			reasons = append(reasons, outcome.Reason)
		}
		results := make([]Result, len(reasons))
		for i, reason := range reasons {
			results[i] = Result{Reason: reason, Site: v.site}
		}
		return results, nil
	})
}

func outcomesRequest(refs []money.Ref, packed bool) *api.OutcomesRequest {
	request := new(api.OutcomesRequest)
	for _, ref := range refs {
		if packed {
			request.PackedRefs = api.AppendRef(slices.Grow(request.PackedRefs, len(refs)*api.RefBytes-len(request.PackedRefs)), ref)
		} else {
			request.Refs = append(request.Refs, api.NewRef(ref))
		}
	}
	return request
}

func (c *Client) askCoins(ctx context.Context, coins []money.Coin) ([]api.CoinState, error) {
	return askEach(ctx, c, coins, coinsRequest, func(ctx context.Context, v validator, request *api.CoinsRequest) ([]api.CoinState, error) {
		if stream := v.lookUps(); stream != nil && suitsStream(request) {
			return stream.ask(ctx, request.PackedCoins)
		}
		response, err := v.provider.Coins(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		c.packers.Store(v.address, response.Msg.TakesPacked)
		noteHeld(ctx, response.Msg.HeldMillis)
		return response.Msg.States, nil
	})
}

func coinsRequest(coins []money.Coin, packed bool) *api.CoinsRequest {
	request := new(api.CoinsRequest)
	for i := range coins {
		if !packed {
			request.Coins = append(request.Coins, coinMessage(coins[i]))
		} else if request.PackedCoins = coins[i].Append(request.PackedCoins); i == 0 { // the others are most likely as long
			request.PackedCoins = slices.Grow(request.PackedCoins, (len(coins)-1)*len(request.PackedCoins))
		}
	}
	return request
}

// coinMessage means every field of a coin, even a value of 0.
func coinMessage(coin money.Coin) *api.Coin {
	m := api.NewCoin(coin)
	m.Authority = coin.Value == 0
	return m
}

// askEach asks about any number of items, in requests of a bounded size.
func askEach[Item any, Request proto.Message, Answer any](ctx context.Context, c *Client, items []Item, encode func(_ []Item, packed bool) Request,
	call func(context.Context, validator, Request) ([]Answer, error),
) ([]Answer, error) {
	var all []Answer
	for chunk := range slices.Chunk(items, itemsPerQuestion) {
		chunk = slices.Clone(chunk) // a late copy may be encoded after the caller has had its answer
		plain, packed := sync.OnceValue(func() Request { return encode(chunk, false) }), sync.OnceValue(func() Request { return encode(chunk, true) })
		requestFor := func(v validator) Request {
			if c.takesPacked(v) {
				return packed()
			}
			return plain()
		}
		home := c.validators()[0]
		likeliest := max(slices.IndexFunc(home, c.takesPacked), 0)
		bytes := requestOverheadBytes + proto.Size(requestFor(home[likeliest]))
		question := func(ctx context.Context, v validator) ([]Answer, error) { return call(ctx, v, requestFor(v)) }
		var answers []Answer
		var err error
		if c.wantsTwoSites(ctx) {
			answers, err = askTwo(ctx, c, len(chunk), bytes, question)
		} else {
			answers, err = askInTurn(ctx, c, sender.SilentAfter, bytes, func(ctx context.Context, v validator) ([]Answer, error) {
				answers, err := question(ctx, v)
				if err == nil && len(answers) != len(chunk) {
					err = fmt.Errorf("a validator gave %d answers to %d questions", len(answers), len(chunk))
				}
				return answers, err
			})
		}
		if err != nil {
			return nil, err
		}
		all = append(all, answers...)
	}
	return all, nil
}
