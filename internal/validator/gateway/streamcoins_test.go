package gateway

import (
	"errors"
	"io"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

func TestAStreamAnswersEachLookUpOnceAndNumbersOnlyItsPayments(t *testing.T) {
	const absent, unspent = api.CoinState_COIN_STATE_ABSENT, api.CoinState_COIN_STATE_UNSPENT
	r := newRig(t)
	p, never := r.payment(), r.payment()
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	made, unmade := p.Coin(p.ID(), 0), never.Coin(never.ID(), 0)
	stream := r.provider().SubmitStream(t.Context())
	must(0, stream.Send(&api.SubmitStreamRequest{Coins: made.Append(unmade.Append(nil)), LookUp: 7}))
	must(0, stream.Send(&api.SubmitStreamRequest{Payments: [][]byte{r.payment().Encode()}}))
	must(0, stream.Send(&api.SubmitStreamRequest{Coins: made.Append(nil), LookUp: 1 << 60}))
	must(0, stream.CloseRequest())
	states, numbers := map[uint64][]api.CoinState{}, []uint64{}
	response, err := stream.Receive()
	for ; err == nil && response.TakesCoins; response, err = stream.Receive() {
		numbers = append(numbers, response.Numbers...)
		for _, l := range response.LookUps {
			states[l.LookUp] = append(states[l.LookUp], l.States...)
		}
	}
	if !errors.Is(err, io.EOF) || !slices.Equal(numbers, []uint64{0}) || len(states) != 2 ||
		!slices.Equal(states[7], []api.CoinState{absent, unspent}) || !slices.Equal(states[1<<60], []api.CoinState{unspent}) {
		t.Errorf("the numbers are %v and the states %v, and then: %v", numbers, states, err)
	}

	coin := made.Append(nil)
	for name, request := range map[string]*api.SubmitStreamRequest{
		"cut short": {Coins: coin[:len(coin)-1]}, "too many": {Coins: slices.Repeat(coin, api.MaxRequestItems+1)},
		"beside a payment": {Coins: coin, Payments: [][]byte{p.Encode()}},
	} {
		stream := r.provider().SubmitStream(t.Context())
		for err = stream.Send(request); err == nil; _, err = stream.Receive() {
		}
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("coins that are %s: %v", name, err)
		}
	}
}
