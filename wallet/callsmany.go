package wallet

import (
	"context"
	"fmt"

	"kestrel.example/kestrel/api/walletapi"
)

// This file has the service's calls that carry many others. Each of those is answered as it would have been alone.

// maxCallsInOne bounds them.
const maxCallsInOne = 1000

func callAll[In, Out, Answer any](ctx context.Context, calls []*In, run func(context.Context, *In) (*Out, error), answer func(*Out, *walletapi.CallError) Answer) ([]Answer, error) {
	if len(calls) == 0 || len(calls) > maxCallsInOne {
		return nil, invalid(fmt.Errorf("give from 1 to %d calls", maxCallsInOne))
	}
	answers := make([]Answer, len(calls))
	return answers, forEach(len(calls), places(len(calls)), func(i int) error {
		out, err := run(ctx, calls[i])
		if detail, failed := failureOf(ctx, out, err); failed {
			wire := wireError(err, detail)
			answers[i] = answer(nil, &walletapi.CallError{Code: wire.Code().String(), Message: wire.Message(), Detail: detail})
		} else {
			answers[i] = answer(out, nil)
		}
		return nil
	})
}

func (h handler) payMany(ctx context.Context, in *walletapi.PayManyRequest) (*walletapi.PayManyResponse, error) {
	answers, err := callAll(ctx, in.Calls, ofOwner(h, h.pay), func(out *walletapi.PayResponse, failure *walletapi.CallError) *walletapi.PayAnswer {
		return &walletapi.PayAnswer{Response: out, Error: failure}
	})
	return &walletapi.PayManyResponse{Answers: answers}, err
}

func (h handler) receiveMany(ctx context.Context, in *walletapi.ReceiveManyRequest) (*walletapi.ReceiveManyResponse, error) {
	answers, err := callAll(ctx, in.Calls, ofOwner(h, h.receive), func(out *walletapi.ReceiveResponse, failure *walletapi.CallError) *walletapi.ReceiveAnswer {
		return &walletapi.ReceiveAnswer{Response: out, Error: failure}
	})
	return &walletapi.ReceiveManyResponse{Answers: answers}, err
}
