package clients

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
)

const plainInfoInterval = 5 * time.Second

// Plain is a [Provider] that makes only plain calls, as a program in another language does
// if it follows docs/protocol.md. It keeps to the validators that it was given.
type Plain struct {
	info      client.Info
	sites     []*plainSite // the nearest first
	transport *http.Transport
	ctx       context.Context // ends at Close
	cancel    context.CancelFunc
	disputes  atomic.Uint64

	mu    sync.Mutex
	inbox []*plainPayment
}

type plainSite struct {
	validators []apiconnect.ProviderServiceClient
	roundTrip  time.Duration
	failedAt   atomic.Pointer[time.Time] // when it last failed a call or a test
	silent     atomic.Bool               // at the last test
}

func (s *plainSite) avoidedUntil() (until time.Time) {
	if failedAt := s.failedAt.Load(); failedAt != nil {
		until = failedAt.Add(plainAvoidFor)
	}
	return until
}

// order returns the sites' positions: the nearest first, but any that is avoided last. It also says which have been found silent.
func (p *Plain) order(now time.Time) (order []int, silent [money.Sites]bool) {
	var rank [money.Sites]int
	for i, site := range p.sites {
		if order = append(order, i); now.Before(site.avoidedUntil()) {
			if rank[i], silent[i] = 1, site.silent.Load(); silent[i] {
				rank[i] = 2
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rank[a], rank[b]) })
	return order, silent
}

// testSites calls Info at every site. If none answers in time, the fault is at this end, and no site is blamed.
func (p *Plain) testSites() {
	ctx, cancel := context.WithTimeout(p.ctx, plainRepeat)
	var calls sync.WaitGroup
	answered := make([]bool, len(p.sites))
	for i, site := range p.sites {
		calls.Go(func() {
			_, err := site.validators[rand.IntN(len(site.validators))].Info(ctx, connect.NewRequest(&api.InfoRequest{}))
			answered[i] = err == nil
		})
	}
	go func() {
		defer cancel()
		calls.Wait()
		for i, site := range p.sites {
			silent := !answered[i] && slices.Contains(answered, true)
			if site.silent.Store(silent); silent {
				site.failedAt.Store(new(time.Now()))
			}
		}
	}()
}

// DialPlain opens a connection to every validator that answers, and finds which sites are nearest.
func DialPlain(ctx context.Context, config client.Config) (*Plain, error) {
	p := &Plain{sites: make([]*plainSite, len(config.Sites)), transport: &http.Transport{
		DialContext: config.Dial, TLSClientConfig: config.TLS, DisableCompression: true, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{SendPingTimeout: plainInfoInterval, PingTimeout: plainInfoInterval},
	}}
	p.transport.Protocols.SetHTTP2(true)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	for i, site := range config.Sites {
		p.sites[i] = new(plainSite)
		for _, address := range site.Validators {
			validator := apiconnect.NewProviderServiceClient(&http.Client{Transport: p.transport}, "https://"+address, connect.WithAcceptCompression("gzip", nil, nil))
			p.sites[i].validators = append(p.sites[i].validators, validator)
		}
	}
	_, _, _ = p.askInfo(ctx) // which would time the handshakes
	terms, took, err := p.askInfo(ctx)
	if terms == nil {
		p.Close()
		return nil, err
	}
	for i := range p.sites {
		p.sites[i].roundTrip = took[i]
	}
	slices.SortFunc(p.sites, func(a, b *plainSite) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	p.info = client.Info{
		Network: config.Network, Home: config.Home, KeyVersion: uint8(terms.KeyVersion),
		AdmissionWindow: time.Duration(terms.AdmissionWindowSeconds) * time.Second, ClockOffset: time.Until(time.Unix(terms.ServerTime, 0)),
	}
	go (&plainSender{Plain: p, ended: make(chan *plainCall)}).run()
	go func() {
		for sleep.For(p.ctx, plainInfoInterval) {
			if _, took, _ := p.askInfo(p.ctx); slices.Min(took) < plainInfoInterval { // which also keeps the connections open
				for i, site := range p.sites {
					if took[i] == plainInfoInterval {
						site.failedAt.Store(new(time.Now()))
					}
				}
			}
		}
	}()
	return p, nil
}

// askInfo calls every validator. It returns the last answer, if any came, and how long each site took.
func (p *Plain) askInfo(ctx context.Context) (terms *api.InfoResponse, took []time.Duration, failure error) {
	ctx, cancel := context.WithTimeout(ctx, plainInfoInterval)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	began, took := time.Now(), slices.Repeat([]time.Duration{plainInfoInterval}, len(p.sites))
	for i, site := range p.sites {
		for _, validator := range site.validators {
			calls.Go(func() {
				response, err := validator.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
				mu.Lock()
				defer mu.Unlock()
				if failure = errors.Join(failure, err); err == nil {
					terms, took[i] = response.Msg, min(took[i], time.Since(began))
				}
			})
		}
	}
	calls.Wait()
	return terms, took, failure
}

// Close gives up every call.
func (p *Plain) Close() {
	p.cancel()
	p.transport.CloseIdleConnections()
}

// Stats counts only disputes.
func (p *Plain) Stats() client.Stats { return client.Stats{Disputes: p.disputes.Load()} }

// Info implements [Provider].
func (p *Plain) Info() client.Info { return p.info }

// Outcomes implements [Provider].
func (p *Plain) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	request := new(api.OutcomesRequest)
	for _, ref := range refs {
		request.Refs = append(request.Refs, api.NewRef(ref))
	}
	return fromTwoSites(ctx, p, len(refs), func(ctx context.Context, v apiconnect.ProviderServiceClient) (results []client.Result, _ bool) {
		response, err := v.Outcomes(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, false
		}
		for _, outcome := range response.Msg.Outcomes {
			results = append(results, client.Result{Reason: outcome.Reason})
		}
		return results, !slices.ContainsFunc(results, func(r client.Result) bool { return r.WorthRetrying() && r.Reason != api.Reason_REASON_UNDECIDED })
	})
}

// Coins implements [Provider].
func (p *Plain) Coins(ctx context.Context, coins ...money.Coin) (all []api.CoinState, _ error) {
	for some := range slices.Chunk(coins, lookUpCoins) {
		request := new(api.CoinsRequest)
		for _, coin := range some {
			request.Coins = append(request.Coins, api.NewCoin(coin))
			request.Coins[len(request.Coins)-1].Authority = coin.Value == 0
		}
		states, err := fromTwoSites(ctx, p, len(some), func(ctx context.Context, v apiconnect.ProviderServiceClient) ([]api.CoinState, bool) {
			response, err := v.Coins(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, false
			}
			return response.Msg.States, !slices.Contains(response.Msg.States, api.CoinState_COIN_STATE_TRY_AGAIN)
		})
		if err != nil {
			return nil, err
		}
		all = append(all, states...)
	}
	return all, nil
}

// fromTwoSites calls the two best sites, and one more whenever those are slow, each until it has answered every item.
// It returns the first list of answers that two sites give.
func fromTwoSites[T comparable](ctx context.Context, p *Plain, items int, call func(context.Context, apiconnect.ProviderServiceClient) (_ []T, whole bool)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order, _ := p.order(time.Now())
	lists := make(chan []T, len(p.sites))
	start := func(count int) {
		for ; count > 0 && len(order) > 0; count, order = count-1, order[1:] {
			site := p.sites[order[0]]
			go func() {
				for pause := time.Duration(0); sleep.For(ctx, pause); pause = min(max(2*pause, plainRepeat), plainAvoidFor) {
					if list, whole := call(ctx, site.validators[rand.IntN(len(site.validators))]); whole && len(list) == items {
						lists <- list
						return
					}
				}
			}()
		}
	}
	start(2)
	late := time.NewTicker(plainTestAfter + plainRepeat)
	defer late.Stop()
	for heard := [][]T(nil); len(heard) < len(p.sites); {
		select {
		case list := <-lists:
			if slices.ContainsFunc(heard, func(other []T) bool { return slices.Equal(list, other) }) {
				return list, nil
			}
			heard = append(heard, list)
		case <-late.C:
			start(1)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, errors.New("no two sites gave the same answers")
}
