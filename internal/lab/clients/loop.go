// Package clients connects a workload generator to a real cluster, through the
// public API and the real client. The benchmark and the chaos test both use it.
package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/money"
)

const (
	questionTimeout = 5 * time.Second
	// auditTimeout leaves room for the audit of a large cluster.
	auditTimeout = 2 * time.Minute
	retryPause   = 50 * time.Millisecond
	// lookUpCoins is how many coins share a call. So many fit in one request, whoever owns them.
	lookUpCoins = 1024
)

// A Provider is what the lab uses of a [client.Client].
type Provider interface {
	Info() client.Info
	Send(client.Request) error
	Outcomes(context.Context, ...money.Ref) ([]client.Result, error)
	Coins(context.Context, ...money.Coin) ([]api.CoinState, error)
}

// A Loop is the [workload.Cluster] of one generator. The goroutine that owns the
// generator calls [Loop.Poll] often, to do the work that answers have left for it.
type Loop struct {
	// Context ends the questions and audits that are under way.
	Context context.Context
	// Provider and Auditor return a caller's client.
	Provider func(workload.Caller) Provider
	Auditor  func(workload.Caller) *client.Client
	// Issuer, if set, is told of every mint before it is sent.
	Issuer *Issuer
	// Observe, if set, sees every answer that no history asked for, on any goroutine.
	Observe func(client.Result)

	mu             sync.Mutex
	inbox, running []func()

	gathered map[Provider]*lookUps // payees' look-ups since the last poll
}

// lookUps are those that share one call.
type lookUps struct {
	coins  []money.Coin
	askers []asker
}

var spareLookUps = sync.Pool{New: func() any { return new(lookUps) }}

type asker struct {
	coins int
	heard func(int, check.CoinState)
	done  func()
}

// Poll runs the work that is waiting.
func (l *Loop) Poll() {
	l.mu.Lock()
	l.inbox, l.running = l.running[:0], l.inbox
	l.mu.Unlock()
	for _, f := range l.running {
		f()
	}
	clear(l.running)
	for provider, all := range l.gathered {
		l.lookUp(provider, all)
	}
	clear(l.gathered)
}

// Drain polls until a generator's actions have ended, or ctx does.
func (l *Loop) Drain(ctx context.Context, g *workload.Generator) error {
	for l.Poll(); g.Active() > 0; l.Poll() {
		if !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	g.CheckAnswers()
	return nil
}

// Now implements [workload.Cluster].
func (l *Loop) Now() time.Time { return time.Now() }

// After implements [workload.Cluster].
func (l *Loop) After(d time.Duration, f func()) {
	if d > 0 {
		time.AfterFunc(d, func() { l.After(0, f) })
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inbox = append(l.inbox, f)
}

// Submit implements [workload.Cluster]. If the client has no room for a payment that
// has a deadline, it is given up at once.
func (l *Loop) Submit(from workload.Caller, p *workload.Payment, deadline time.Time, heard, done func(check.Answer)) {
	if authority, isMint := p.Authority(); isMint && l.Issuer != nil {
		l.Issuer.note(authority)
	}
	request := client.Request{Payment: p.Raw, Deadline: deadline, Observe: l.Observe, Done: func(r client.Result) { done(answerOf(r)) }}
	if heard != nil {
		request.Observe = func(r client.Result) { heard(answerOf(r)) }
	}
	switch {
	case l.Provider(from).Send(request) == nil:
	case deadline.IsZero():
		l.After(retryPause, func() { l.Submit(from, p, deadline, heard, done) })
	default:
		done(check.TryAgain)
	}
}

func answerOf(r client.Result) check.Answer {
	switch {
	case r.Confirmed():
		return check.Confirmed
	case r.Reason == api.Reason_REASON_EXPIRED:
		return check.Expired
	case r.Answer() == api.Answer_ANSWER_REJECTED:
		return check.InputAbsent
	case r.Answer() == api.Answer_ANSWER_INVALID:
		return check.Invalid
	}
	return check.TryAgain
}

// call makes a request that blocks, on a goroutine of its own.
func (l *Loop) call(timeout time.Duration, done func(), request func(context.Context)) {
	go func() {
		ctx, cancel := context.WithTimeout(l.Context, timeout)
		defer cancel()
		request(ctx)
		done()
	}()
}

// Ask implements [workload.Cluster].
func (l *Loop) Ask(from workload.Caller, p *workload.Payment, heard func(check.Answer), done func()) {
	l.call(questionTimeout, done, func(ctx context.Context) {
		if results, err := l.Provider(from).Outcomes(ctx, p.Ref); err == nil {
			heard(answerOf(results[0]))
		}
	})
}

// LookUp implements [workload.Cluster]. What payees ask of one provider during a poll is one call, as it would be at a busy bank.
func (l *Loop) LookUp(from workload.Caller, coins []money.Coin, heard func(int, check.CoinState), done func()) {
	provider, a := l.Provider(from), asker{len(coins), heard, done}
	if from != workload.Payee {
		l.lookUp(provider, &lookUps{slices.Clone(coins), []asker{a}})
		return
	}
	if l.gathered == nil {
		l.gathered = map[Provider]*lookUps{}
	}
	all := l.gathered[provider]
	if all == nil {
		all = spareLookUps.Get().(*lookUps)
		l.gathered[provider] = all
	}
	if all.coins, all.askers = append(all.coins, coins...), append(all.askers, a); len(all.coins) >= lookUpCoins {
		l.lookUp(provider, all)
		delete(l.gathered, provider)
	}
}

func (l *Loop) lookUp(provider Provider, all *lookUps) {
	l.call(questionTimeout, func() {}, func(ctx context.Context) {
		states, err := provider.Coins(ctx, all.coins...)
		if err != nil {
			states = make([]api.CoinState, len(all.coins))
		}
		for _, a := range all.askers {
			for i, state := range states[:a.coins] {
				a.heard(i, stateOf(state))
			}
			states = states[a.coins:]
			a.done()
		}
		if clear(all.askers); err == nil { // or a request that others share may still be reading the coins
			all.coins, all.askers = all.coins[:0], all.askers[:0]
			spareLookUps.Put(all)
		}
	})
}

func stateOf(state api.CoinState) check.CoinState {
	switch state {
	case api.CoinState_COIN_STATE_UNSPENT:
		return check.Unspent
	case api.CoinState_COIN_STATE_ABSENT:
		return check.Absent
	}
	return check.Unknown
}

// Audit implements [workload.Cluster].
func (l *Loop) Audit(from workload.Caller, heard func(check.Totals, bool), done func()) {
	l.call(auditTimeout, done, func(ctx context.Context) {
		if audit, err := l.Auditor(from).Audit(ctx); err == nil {
			totals, err := Totals(audit)
			heard(totals, audit.Balanced && err == nil)
		}
	})
}

// Totals returns the figures of an audit. No run comes near 64 bits, so a total
// that does not fit is a wrong one.
func Totals(a *api.Audit) (totals check.Totals, failed error) {
	parse := func(text string) uint64 {
		n, err := strconv.ParseUint(text, 10, 64)
		failed = errors.Join(failed, err)
		return n
	}
	return check.Totals{Unspent: parse(a.UnspentValue), Minted: parse(a.Minted), Redeemed: parse(a.Redeemed), Coins: a.Coins}, failed
}

// Insist makes a request again and again, until it succeeds or its time is up.
func Insist[T any](ctx context.Context, patience time.Duration, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if result, err := request(ctx); err == nil || !sleep.For(ctx, retryPause) {
			return result, err
		}
	}
}

// Unspent says which coins are unspent. It asks again until it knows of all.
func Unspent(ctx context.Context, provider Provider, coins ...money.Coin) ([]bool, error) {
	return Insist(ctx, 45*time.Second, func(ctx context.Context) (unspent []bool, err error) {
		states, err := provider.Coins(ctx, coins...)
		for _, state := range states {
			if unspent = append(unspent, state == api.CoinState_COIN_STATE_UNSPENT); state == api.CoinState_COIN_STATE_TRY_AGAIN {
				err = errors.New("the cluster says to try again")
			}
		}
		if err != nil {
			return nil, fmt.Errorf("a look-up got no answer: see `kestrel status`: %w", err)
		}
		return unspent, nil
	})
}
