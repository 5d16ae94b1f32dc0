package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/quota"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// This file serves the calls that ask about outcomes and coins.

// maxOldQuestions bounds one provider's open questions about payments that have expired, whose outcomes are read from disks.
// It allows for 200,000 a second, at the round trip of the furthest site. A call that does not fit is refused whole and at once. If the
// coordinators had to refuse a part of each, then callers would repeat every call, and none would ever be finished.
const maxOldQuestions = 8 * api.MaxRequestItems

var oldQuestions = quota.Quota{Sure: api.MaxRequestItems, Most: maxOldQuestions, All: 4 * maxOldQuestions}

func (s providerService) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	refs, err := parseEither(r.Msg.Refs, (*api.Ref).Parse, r.Msg.PackedRefs, api.ParseRefs)
	if err != nil {
		return nil, err
	}
	came := time.Now()
	reasons, err := s.outcomesOf(ctx, refs)
	if err != nil {
		return nil, err
	}
	response := &api.OutcomesResponse{TakesPacked: true}
	if len(r.Msg.PackedRefs) > 0 {
		response.Reasons, response.HeldMillis = reasons, millisSince(came)
		return connect.NewResponse(response), nil
	}
	for _, reason := range reasons {
		response.Outcomes = append(response.Outcomes, &api.Outcome{Answer: reason.Answer(), Reason: reason})
	}
	return connect.NewResponse(response), nil
}

func (g *Gateway) outcomesOf(ctx context.Context, refs []money.Ref) ([]api.Reason, error) {
	q, sum := outcomeQuestions{refs, newAnswers[api.Reason](len(refs))}, guard.Items(refs)
	who, now, old := callOf(ctx).account, time.Now().Add(g.config.Core.ClockLead()).Unix(), int64(0)
	for i := range refs {
		if refs[i].Expiry < now {
			old++
		}
	}
	if !g.oldQuestions.Take(&who.oldQuestions, old) {
		who.Received.Add(uint64(len(refs)))
		who.Shed.Add(uint64(len(refs)))
		return slices.Repeat([]api.Reason{api.Reason_REASON_OVERLOADED}, len(refs)), nil
	}
	q.answers.ended = func() { g.oldQuestions.Take(&who.oldQuestions, -old) } // and not when the caller leaves, since the work goes on
	reasons, err := await(ctx, g, q, q.answers)
	sum.Check(guard.Items(refs))
	return reasons, err
}

func (s providerService) Coins(ctx context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	zeroesLeftOut := isGoClient(r.Header())
	coins, err := parseEither(r.Msg.Coins, func(message *api.Coin) (money.Coin, error) { return s.parseCoin(message, zeroesLeftOut) },
		r.Msg.PackedCoins, func(raw []byte) ([]money.Coin, error) { return money.DecodeCoins(raw, api.MaxRequestItems) })
	if err != nil {
		return nil, err
	}
	q, sum, came := coinQuestions{coins, newAnswers[api.CoinState](len(coins))}, sumOfCoins(coins), time.Now()
	states, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	}
	sum.Check(sumOfCoins(coins))
	response := &api.CoinsResponse{States: states, TakesPacked: true}
	if len(r.Msg.PackedCoins) > 0 {
		response.HeldMillis = millisSince(came)
	}
	return connect.NewResponse(response), nil
}

func millisSince(t time.Time) uint32 { return uint32(time.Since(t).Milliseconds()) }

// parseEither reads a request's items, which are messages or else packed.
func parseEither[Message, Value any](messages []Message, parse func(Message) (Value, error), packed []byte, unpack func([]byte) ([]Value, error)) ([]Value, error) {
	if len(packed) == 0 {
		return parseAll(messages, parse)
	} else if len(messages) > 0 {
		return nil, refusal(connect.CodeInvalidArgument, "the request has both packed items and others: send one sort")
	}
	values, err := unpack(packed)
	if err == nil && len(values) > api.MaxRequestItems {
		err = errTooManyItems
	}
	if err != nil {
		return nil, refusal(connect.CodeInvalidArgument, "the packed items: %w", err)
	}
	return values, nil
}

// isGoClient reports whether a call has the headers that package client has sent in every release: connect-go's, with compression turned off.
// That package takes a coin's every field from a [money.Coin], so it cannot forget one, but up to 1952eb96 it left out those that are 0.
func isGoClient(h http.Header) bool {
	return h.Get("Content-Type") == "application/proto" && strings.HasPrefix(h.Get("User-Agent"), "connect-go/") && cmp.Or(h.Get("Accept-Encoding"), "identity") == "identity"
}

// parseCoin refuses a coin that lacks a field, since the answer would be about another coin than was meant.
// A missing value reads as 0, so that is refused unless the coin is said to be an authority coin, or is the first issuer's.
func (g *Gateway) parseCoin(message *api.Coin, zeroesLeftOut bool) (money.Coin, error) {
	const missing = `the field %q is missing: give it even if it is 0, and generate any code afresh from this release's provider.proto`
	coin, err := message.Parse()
	switch {
	case err != nil:
	case coin.Value == 0 && coin.Owner != g.issuer && !message.Authority:
		err = errors.New(`the field "value" is missing, or 0: only the issuer's authority coin is worth nothing`)
	case message.Index == nil && !zeroesLeftOut:
		err = fmt.Errorf(missing, "index")
	case message.KeyVersion == nil && !zeroesLeftOut:
		err = fmt.Errorf(missing, "keyVersion")
	}
	return coin, err
}

func sumOfCoins(coins []money.Coin) (sum guard.Sum) {
	var raw []byte
	for i := range coins {
		raw = coins[i].Append(raw[:0])
		sum = sum.And(guard.Items(raw))
	}
	return sum
}

// outcomeQuestions is a request for the outcomes of payments.
type outcomeQuestions struct {
	refs    []money.Ref
	answers *answers[api.Reason]
}

func (outcomeQuestions) ItemBytes(int) int                 { return 0 }
func (q outcomeQuestions) Refuse(i int, reason api.Reason) { q.answers.put(i, reason) }

func (q outcomeQuestions) start(w *worker, j *intake.Job) {
	w.askOutcomes(j, q.refs, w.config.Core.Ask, q.answers.put)
}

// askOutcomes puts a job's part of some questions to the core.
func (w *worker) askOutcomes(j *intake.Job, all []money.Ref, ask func([]protocol.Ref, func(int, protocol.Answer)), deliver func(int, api.Reason)) {
	from, extra := guard.Keep(j.From), 0.0
	refs := w.checker.Questions(all[from.Get():j.To])
	for i := range refs {
		extra += w.queue.AgeSurcharge(refs[i], j.Arrived)
	}
	w.checker.Check()
	w.queue.ChargeExtra(j, extra, time.Now())
	w.queue.Await(j, len(refs))
	ask(refs, func(i int, a protocol.Answer) {
		w.queue.Await(j, -1)
		deliver(from.Get()+i, intake.Reasons[a])
	})
}

// coinQuestions is a request to look up coins.
type coinQuestions struct {
	coins   []money.Coin
	answers *answers[api.CoinState]
}

func (coinQuestions) ItemBytes(int) int { return 0 }

func (q coinQuestions) Refuse(i int, _ api.Reason) {
	q.answers.put(i, api.CoinState_COIN_STATE_TRY_AGAIN)
}

func (q coinQuestions) start(w *worker, j *intake.Job) {
	hashes, asked := make([]protocol.Hash, j.To-j.From), make([]guard.Value[int], 0, j.To-j.From)
	for i := j.From; i < j.To; i++ {
		if w.hasher.Queue(&hashes[len(asked)], &q.coins[i]) == nil {
			asked = append(asked, guard.Keep(i))
		} else {
			// This validator lacks the coin's key version. Another may have it, and
			// an owner who was told "absent" would give the coin up.
			q.answers.put(i, api.CoinState_COIN_STATE_TRY_AGAIN)
		}
	}
	w.hasher.Flush()
	w.hasher.Check()
	w.queue.Await(j, len(asked))
	l := &w.lookUps
	for n, index := range asked {
		l.hashes, l.coins, l.sum = append(l.hashes, hashes[n]), append(l.coins, soughtCoin{j, q.answers, index}), l.sum.And(guard.Shallow(&hashes[n]))
	}
}

// lookUps are those of a worker's batch. They leave together as it closes, in one message to each shard, however many calls they came in.
// That delays them little, since they reach the shard just before the batch's payments, whose entry they share.
type lookUps struct {
	hashes []protocol.Hash
	sum    guard.Sum // of those
	coins  []soughtCoin
}

// A soughtCoin leads back from a hash to the caller who is waiting for it.
type soughtCoin struct {
	job     *intake.Job
	answers *answers[api.CoinState]
	index   guard.Value[int]
}

func (w *worker) sendLookUps() {
	l, queue, fresh := w.lookUps, w.queue, guard.Sum(0)
	if w.lookUps = (lookUps{}); len(l.hashes) == 0 {
		return
	}
	for i := range l.hashes {
		fresh = fresh.And(guard.Shallow(&l.hashes[i]))
	}
	l.sum.Check(fresh)
	w.lookUps = lookUps{hashes: make([]protocol.Hash, 0, len(l.hashes)), coins: make([]soughtCoin, 0, len(l.coins))}
	w.config.Core.Lookup(l.hashes, func(i int, state protocol.CoinState) {
		c := &l.coins[i]
		queue.Await(c.job, -1)
		c.answers.put(c.index.Get(), coinStates[state])
	})
}

var coinStates = [...]api.CoinState{
	protocol.CoinUnknown: api.CoinState_COIN_STATE_TRY_AGAIN,
	protocol.CoinUnspent: api.CoinState_COIN_STATE_UNSPENT,
	protocol.CoinAbsent:  api.CoinState_COIN_STATE_ABSENT,
}
