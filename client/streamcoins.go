package client

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A call costs both ends several times what a stream's message does. So a look-up of a few coins goes on the validator's first stream, if that is open.

// maxStreamedCoinBytes is about fifty coins. A call of more costs little for each, and would hold up the stream's payments.
const maxStreamedCoinBytes = 4 << 10

// suitsStream reports whether a look-up is short, and well formed. A validator would end the stream for one that is not, and the payments on it would have to move.
func suitsStream(request *api.CoinsRequest) bool {
	if len(request.PackedCoins) == 0 || len(request.PackedCoins) > maxStreamedCoinBytes {
		return false
	}
	_, err := money.DecodeCoins(request.PackedCoins, api.MaxRequestItems)
	return err == nil
}

// streamLookUps are the look-ups that one stream carries.
type streamLookUps struct {
	giver    string                        // the site of the validator's certificate
	messages chan *api.SubmitStreamRequest // to the stream's writer
	ended    <-chan struct{}

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan *api.LookUp
}

func newStreamLookUps(giver string, ended <-chan struct{}) *streamLookUps {
	return &streamLookUps{giver: giver, messages: make(chan *api.SubmitStreamRequest), ended: ended, waiting: map[uint64]chan *api.LookUp{}}
}

// lookUps returns those of the validator's first stream, or nil if none can take any.
func (v validator) lookUps() *streamLookUps {
	if v.links == nil {
		return nil
	}
	return v.links.lookUps.Load()
}

// ask is as a call of Coins through a [notingGiver].
func (s *streamLookUps) ask(ctx context.Context, packed []byte) ([]api.CoinState, error) {
	answer := make(chan *api.LookUp, 1)
	s.mu.Lock()
	s.last++
	message := &api.SubmitStreamRequest{Coins: packed, LookUp: s.last}
	s.waiting[message.LookUp] = answer
	s.mu.Unlock()
	defer s.forget(message.LookUp)
	for writer := s.messages; ; writer = nil {
		select {
		case writer <- message:
		case l := <-answer:
			noteGiver(ctx, s.giver)
			noteHeld(ctx, l.HeldMillis)
			return l.States, nil
		case <-s.ended:
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("the stream has ended"))
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeCanceled, ctx.Err())
		}
	}
}

// forget returns the channel of a look-up, or nil if nobody waits for it.
func (s *streamLookUps) forget(lookUp uint64) chan *api.LookUp {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.waiting[lookUp]
	delete(s.waiting, lookUp)
	return answer
}

// answer takes those that a response brings. It never blocks.
func (s *streamLookUps) answer(lookUps []*api.LookUp) {
	for _, l := range lookUps {
		if answer := s.forget(l.LookUp); answer != nil {
			answer <- l
		}
	}
}
