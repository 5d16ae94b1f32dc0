package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// providerService implements [apiconnect.ProviderServiceHandler].
type providerService struct{ *Gateway }

func (s providerService) Info(context.Context, *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	c, m := s.config.Cluster, s.config.Cluster.Map()
	addressOf := func(n protocol.Node) string {
		endpoint := c.Resolve(n, m.Nodes[n])
		return endpoint.Address(endpoint.APIPort)
	}
	var validators []*api.ValidatorAddress
	for _, n := range m.InService() {
		if generation := m.Nodes[n].Generation; n.Role == protocol.Validator && m.Knows(n, generation) {
			validators = append(validators, &api.ValidatorAddress{Site: n.Site.String(), Address: addressOf(n), Serial: n.Serial(generation)})
		}
	}
	lead := s.config.Core.ClockLead()
	response := connect.NewResponse(&api.InfoResponse{
		Network:                s.network.String(),
		ProtocolVersion:        money.Version,
		KeyVersion:             uint32(len(m.Topology.CoinKeys)), // even if this validator lacks it, since an older key may be stolen
		Issuer:                 s.issuer.String(),
		Limits:                 api.PublishedLimits(),
		AdmissionWindowSeconds: uint32(s.config.Cluster.Genesis.AdmissionWindowSeconds),
		ServerTime:             time.Now().Add(lead).Unix(),
		Node:                   s.config.Self.String(),
		Address:                addressOf(s.config.Self),
		Validators:             validators,
		MapVersion:             m.Version,
		Roll:                   s.rolls.of(m),
		PaymentFormats:         paymentFormats(m.Topology.Level),
	})
	if expected := m.Topology.Issuer; expected != (money.Owner{}) {
		response.Msg.ExpectedIssuer = expected.String()
	}
	// With every leader at one site, steering only keeps a validator's payments to a fifth of the coordinators.
	if c.Leaders.Placement != cluster.Spread && len(m.Topology.Coordinators) < protocol.Sites {
		response.Header().Set(api.UnsteeredHeader, "1")
	}
	if lead > 0 {
		response.Header().Set(api.ClockLeadHeader, strconv.Itoa(int(lead/time.Second)))
	}
	return response, nil
}

// rolls keeps the roll of the latest map, since making it takes a hash of the whole map.
type rolls struct {
	mu     sync.Mutex
	from   *clustermap.Map
	signed *api.SignedRoll
}

func (r *rolls) of(m *clustermap.Map) *api.SignedRoll {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.from != m {
		r.from, r.signed = m, cluster.SignedRoll(m)
	}
	return r.signed
}

func (s providerService) Submit(ctx context.Context, r *connect.Request[api.SubmitRequest]) (*connect.Response[api.SubmitResponse], error) {
	if len(r.Msg.Payment) == 0 {
		return nil, refusal(connect.CodeInvalidArgument, `the field "payment" is missing`)
	}
	response, answers := new(api.SubmitResponse), newAnswers[api.Reason](1)
	payment := s.newSubmission(callOf(ctx).account, [][]byte{r.Msg.Payment}, r.Msg.AgeMs, answers.put)
	var idSum guard.Sum
	payment.decoded = func(id money.ID, err error) {
		if money.ReasonOf(err) != 0 {
			response.Detail = err.Error()
		}
		response.Id = id.String()
		idSum = guard.Items([]byte(response.Id))
	}
	reasons, err := await(ctx, s.Gateway, payment, answers)
	if err != nil {
		return nil, err
	}
	guard.Check(response.Id == "" || idSum == guard.Items([]byte(response.Id)))
	response.Answer, response.Reason = reasons[0].Answer(), reasons[0]
	if response.Answer == api.Answer_ANSWER_INVALID {
		response.Id = "" // the answer is about the bytes, and must not be filed under the id
	}
	return connect.NewResponse(response), nil
}

func (s providerService) Outcomes(ctx context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	refs, err := parseAll(r.Msg.Refs, (*api.Ref).Parse)
	if err != nil {
		return nil, err
	}
	q, sum := outcomeQuestions{refs, newAnswers[api.Reason](len(refs))}, guard.Items(refs)
	reasons, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	}
	sum.Check(guard.Items(refs))
	response := &api.OutcomesResponse{Outcomes: make([]*api.Outcome, len(reasons))}
	for i, reason := range reasons {
		response.Outcomes[i] = &api.Outcome{Answer: reason.Answer(), Reason: reason}
	}
	return connect.NewResponse(response), nil
}

func (s providerService) Coins(ctx context.Context, r *connect.Request[api.CoinsRequest]) (*connect.Response[api.CoinsResponse], error) {
	zeroesLeftOut := isGoClient(r.Header())
	coins, err := parseAll(r.Msg.Coins, func(message *api.Coin) (money.Coin, error) { return s.parseCoin(message, zeroesLeftOut) })
	if err != nil {
		return nil, err
	}
	q, sum := coinQuestions{coins, newAnswers[api.CoinState](len(coins))}, sumOfCoins(coins)
	states, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	}
	sum.Check(sumOfCoins(coins))
	return connect.NewResponse(&api.CoinsResponse{States: states}), nil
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

func parseAll[Message, Value any](messages []Message, parse func(Message) (Value, error)) ([]Value, error) {
	var values []Value
	for i, message := range messages {
		value, err := parse(message)
		if err != nil {
			return nil, refusal(connect.CodeInvalidArgument, "item %d: %w", i, err)
		}
		values = append(values, value)
	}
	return values, nil
}

// answers collects one answer for each item of a request.
type answers[T comparable] struct {
	list    []guard.Value[T]
	missing atomic.Int64
	done    chan struct{}
}

func newAnswers[T comparable](n int) *answers[T] {
	a := &answers[T]{list: make([]guard.Value[T], n), done: make(chan struct{})}
	if a.missing.Store(int64(n)); n == 0 {
		close(a.done)
	}
	return a
}

func (a *answers[T]) put(i int, answer T) {
	if a.list[i].Set(answer); a.missing.Add(-1) == 0 {
		close(a.done)
	}
}

// await admits a request and waits for all of its answers.
func await[T comparable](ctx context.Context, g *Gateway, r request, a *answers[T]) ([]T, error) {
	call := callOf(ctx)
	if err := g.admit(call, call.Calls, r, len(a.list)); err != nil {
		return nil, err
	}
	select {
	case <-a.done:
		list := make([]T, len(a.list))
		for i := range list {
			list[i] = a.list[i].Get()
		}
		return list, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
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
	hashes = hashes[:len(asked)]
	w.queue.Await(j, len(hashes))
	w.config.Core.Lookup(hashes, func(i int, state protocol.CoinState) {
		w.queue.Await(j, -1)
		q.answers.put(asked[i].Get(), coinStates[state])
	})
}

var coinStates = [...]api.CoinState{
	protocol.CoinUnknown: api.CoinState_COIN_STATE_TRY_AGAIN,
	protocol.CoinUnspent: api.CoinState_COIN_STATE_UNSPENT,
	protocol.CoinAbsent:  api.CoinState_COIN_STATE_ABSENT,
}
