package gateway

import (
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// This file serves the look-ups that come on a stream. Once admitted, they are the same as those of a call.

// lookUpBytes is the memory that a look-up holds until its answer is sent, and lookUpGrowth how much more each of its bytes does.
const lookUpBytes, lookUpGrowth = 1 << 10, 8

// streamLookUps are those of one stream.
type streamLookUps struct {
	out *intake.Outbox

	mu       sync.Mutex
	bytes    int64 // held by those whose answers have not been sent
	answered []*streamLookUp
}

type streamLookUp struct {
	coinQuestions
	name  guard.Value[uint64]
	sum   guard.Sum // of the coins
	bytes int64
	held  uint32 // ms, until its last answer came
}

// lookUp admits a message that has coins. The stream ends after an error.
func (g *Gateway) lookUp(call *call, own *intake.Flow, all *streamLookUps, message *api.SubmitStreamRequest) (items int, err error) {
	if len(message.Payments)+len(message.Refs) > 0 {
		return 0, refusal(connect.CodeInvalidArgument, "the message has coins beside payments or refs: split it")
	}
	coins, err := money.DecodeCoins(message.Coins, api.MaxRequestItems)
	if err != nil {
		return 0, refusal(connect.CodeInvalidArgument, "the coins: %w", err)
	}
	l := &streamLookUp{
		coinQuestions: coinQuestions{coins, newAnswers[api.CoinState](len(coins))},
		name:          guard.Keep(message.LookUp), sum: sumOfCoins(coins), bytes: lookUpBytes + lookUpGrowth*int64(len(message.Coins)),
	}
	came := time.Now()
	l.answers.ended = func() {
		l.held = millisSince(came)
		all.noteAnswered(l)
	}
	all.mu.Lock()
	all.bytes += l.bytes
	all.mu.Unlock()
	return len(coins), g.admit(call, own, l.coinQuestions, len(coins))
}

func (all *streamLookUps) noteAnswered(l *streamLookUp) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.answered = append(all.answered, l)
	all.out.Wake()
}

func (all *streamLookUps) heldBytes() int64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.bytes
}

// drainTo gives a response the answers, up to about as many as a request may have items. It returns their number, and whether no look-up is left.
func (all *streamLookUps) drainTo(r *api.SubmitStreamResponse) (states int, last bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for r.LookUps = nil; len(all.answered) > 0 && states < api.MaxRequestItems; all.answered[0], all.answered = nil, all.answered[1:] {
		l := all.answered[0]
		l.sum.Check(sumOfCoins(l.coins))
		r.LookUps = append(r.LookUps, &api.LookUp{LookUp: l.name.Get(), States: l.answers.all(), HeldMillis: l.held})
		states, all.bytes = states+len(l.coins), all.bytes-l.bytes
	}
	if len(all.answered) > 0 {
		all.out.Wake()
	}
	return states, all.bytes == 0
}
