package chaos

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	questionTimeout = 5 * time.Second
	// auditTimeout leaves room for the audit of a large cluster.
	auditTimeout = 2 * time.Minute
)

// A teller is the clients at one site. It is the load's only way to the cluster,
// so nothing is sent or answered off the record. All its calls but audit are made
// from the stage.
type teller struct {
	provider, auditor *client.Client
	history           *check.Recorder
	tally             *tally
	stage             stage
}

func connect(ctx context.Context, c *cluster.Cluster, site protocol.Site) (*teller, error) {
	provider, err := c.Connect(ctx, protocol.Provider, "", site)
	if err != nil {
		return nil, err
	}
	auditor, err := c.Connect(ctx, protocol.Auditor, "", site)
	if err != nil {
		provider.Close()
		return nil, err
	}
	return &teller{provider: provider, auditor: auditor}, nil
}

func (t *teller) close() {
	t.provider.Close()
	t.auditor.Close()
}

func answerOf(r client.Result) check.Answer {
	switch {
	case r.Confirmed():
		return check.Confirmed
	case r.Reason == api.Reason_REASON_INPUT_ABSENT:
		return check.InputAbsent
	case r.Reason == api.Reason_REASON_EXPIRED:
		return check.Expired
	case r.Answer() == api.Answer_ANSWER_INVALID:
		return check.Invalid
	}
	return check.TryAgain
}

// settle submits a payment until it has a final answer or ctx ends. The answer to
// every copy is recorded, also one that comes after this has returned.
func (t *teller) settle(ctx context.Context, p *payment) (answer check.Answer) {
	defer t.tally.open()()
	done := make(chan check.Answer, 1)
	request := client.Request{
		Payment: p.raw,
		Observe: func(r client.Result) { t.history.Answered(p.id, answerOf(r)) },
		Done:    func(r client.Result) { done <- answerOf(r) },
	}
	request.Deadline, _ = ctx.Deadline()
	t.history.Sent(p.id)
	for t.provider.Send(request) != nil {
		if !t.stage.sleep(ctx, pollEvery) {
			return check.TryAgain
		}
	}
	t.stage.off(func() {
		select {
		case answer = <-done:
		case <-ctx.Done():
		}
	})
	if answer == check.Confirmed {
		t.tally.confirmed.Add(1)
	}
	return answer
}

// ask asks once what became of some payments.
func (t *teller) ask(ctx context.Context, payments ...*payment) {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	refs := make([]money.Ref, len(payments))
	for i, p := range payments {
		refs[i] = p.ref
	}
	var results []client.Result
	var err error
	t.stage.off(func() { results, err = t.provider.Outcomes(ctx, refs...) })
	for i, p := range payments {
		answer := check.TryAgain
		if err == nil {
			answer = answerOf(results[i])
		}
		t.history.Told(p.id, answer)
	}
}

// glance looks up some coins once, and returns those that got no answer.
func (t *teller) glance(ctx context.Context, coins []coin) (unknown []coin) {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	question := make([]money.Coin, len(coins))
	for i, c := range coins {
		question[i] = c.Coin
	}
	began := t.history.Begin()
	var states []api.CoinState
	var err error
	t.stage.off(func() { states, err = t.provider.Coins(ctx, question...) })
	for i, c := range coins {
		state := check.Unknown
		switch {
		case err == nil && states[i] == api.CoinState_COIN_STATE_UNSPENT:
			state = check.Unspent
		case err == nil && states[i] == api.CoinState_COIN_STATE_ABSENT:
			state = check.Absent
		default:
			unknown = append(unknown, c)
		}
		t.history.Looked(began, c.name, state)
	}
	return unknown
}

// read looks up some coins until each has an answer or ctx ends.
func (t *teller) read(ctx context.Context, coins []coin) {
	for pause := pollEvery; len(coins) > 0; pause = min(2*pause, time.Second) {
		if coins = t.glance(ctx, coins); len(coins) > 0 && !t.stage.sleep(ctx, pause) {
			return
		}
	}
}

// audit asks once for an audit, and reports whether it got one.
func (t *teller) audit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	began := t.history.Begin()
	audit, err := t.auditor.Audit(ctx)
	if err != nil {
		return false
	}
	// No run comes near 64 bits, so a total that does not fit is a wrong one.
	totals, err := totalsOf(audit)
	t.history.Audited(began, totals, audit.Balanced && err == nil)
	return true
}

func totalsOf(a *api.Audit) (check.Totals, error) {
	var failed error
	parse := func(text string) uint64 {
		n, err := strconv.ParseUint(text, 10, 64)
		failed = errors.Join(failed, err)
		return n
	}
	totals := check.Totals{Unspent: parse(a.UnspentValue), Minted: parse(a.Minted), Redeemed: parse(a.Redeemed), Coins: a.Coins}
	if failed != nil {
		return totals, fmt.Errorf("audit %d has a total that a history cannot hold: %w", a.Number, failed)
	}
	return totals, nil
}
