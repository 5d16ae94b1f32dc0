package gateway

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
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
	payment := s.newSubmission(callOf(ctx).account, [][]byte{r.Msg.Payment}, r.Msg.AgeMs, answers.put).hinted(r.Msg.Hints)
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
	if response.Answer == api.Answer_ANSWER_TRY_AGAIN {
		s.refusals.pace(listen.ConnIn(ctx))
	} else if response.Answer == api.Answer_ANSWER_INVALID {
		response.Id = "" // the answer is about the bytes, and must not be filed under the id
	}
	return connect.NewResponse(response), nil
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
	ended   func() // is called once the last has come, or the request has been refused whole
}

func newAnswers[T comparable](n int) *answers[T] {
	a := &answers[T]{list: make([]guard.Value[T], n), done: make(chan struct{}), ended: func() {}}
	if a.missing.Store(int64(n)); n == 0 {
		close(a.done)
	}
	return a
}

func (a *answers[T]) put(i int, answer T) {
	if a.list[i].Set(answer); a.missing.Add(-1) == 0 {
		a.ended()
		close(a.done)
	}
}

// all may be called once the last has come.
func (a *answers[T]) all() []T {
	list := make([]T, len(a.list))
	for i := range list {
		list[i] = a.list[i].Get()
	}
	return list
}

// await admits a request and waits for all of its answers.
func await[T comparable](ctx context.Context, g *Gateway, r request, a *answers[T]) ([]T, error) {
	call := callOf(ctx)
	if err := g.admit(call, call.Calls, r, len(a.list)); err != nil {
		a.ended()
		return nil, err
	}
	select {
	case <-a.done:
		return a.all(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
