package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

const (
	itemsPerQuestion = 500
	questionsAtOnce  = 8
	mostExamples     = 10
)

// A held is one payment, and every final answer that any client has had for it.
type held struct {
	raw         []byte
	confirmedAt time.Time // first
	// confirmedBy counts the restores before the first cluster that confirmed it, and lastConfirmedBy before the last.
	confirmedBy, lastConfirmedBy int
	rejections                   []rejection
}

type rejection struct {
	reason api.Reason
	by     int
}

// answers is what all the clients hold.
type answers struct {
	network        money.Network
	confirmedSends atomic.Int64

	mu        sync.Mutex
	payments  map[money.Ref]*held
	orders    map[money.Ref]*money.Payment
	disasters []time.Time
	restores  int
	fresh     int // payments that the last cluster was the first to confirm
}

func newAnswers(network money.Network) *answers {
	return &answers{network: network, payments: map[money.Ref]*held{}, orders: map[money.Ref]*money.Payment{}}
}

func (a *answers) locked(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	do()
}

func (a *answers) noteDisaster() { a.locked(func() { a.disasters = append(a.disasters, time.Now()) }) }
func (a *answers) noteRestore()  { a.locked(func() { a.restores, a.fresh = a.restores+1, 0 }) }

func (a *answers) confirmedSinceRestore() (count int) {
	a.locked(func() { count = a.fresh })
	return count
}

func (a *answers) note(ref money.Ref, r client.Result) {
	a.locked(func() {
		switch h := a.payments[ref]; {
		case h == nil:
		case r.Confirmed():
			if h.lastConfirmedBy = a.restores; h.confirmedAt.IsZero() {
				h.confirmedAt, h.confirmedBy = time.Now(), a.restores
				a.fresh++
			}
		case r.Answer() == api.Answer_ANSWER_REJECTED && !slices.Contains(h.rejections, rejection{r.Reason, a.restores}):
			h.rejections = append(h.rejections, rejection{r.Reason, a.restores})
		}
	})
}

// recorded is a provider whose answers are noted.
type recorded struct {
	*client.Client
	answers *answers
}

func (p recorded) Send(r client.Request) error {
	a, payment := p.answers, new(money.Payment)
	ref, err := payment.Decode(r.Payment)
	if err != nil {
		return p.Client.Send(r)
	}
	a.locked(func() {
		if a.payments[ref] == nil {
			a.payments[ref] = &held{raw: r.Payment}
		}
		if payment.Kind != money.Transfer {
			a.orders[ref] = payment
		}
	})
	noting := func(next func(client.Result), done bool) func(client.Result) {
		return func(result client.Result) {
			if a.note(ref, result); done && result.Confirmed() {
				a.confirmedSends.Add(1)
				a.locked(func() { a.payments[ref].raw = r.Payment }) // and not a forged copy
			}
			if next != nil {
				next(result)
			}
		}
	}
	r.Done, r.Observe = noting(r.Done, true), noting(r.Observe, false)
	return p.Client.Send(r)
}

func (p recorded) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := p.Client.Outcomes(ctx, refs...)
	for i, result := range results {
		p.answers.note(refs[i], result)
	}
	return results, err
}

// confirmedOrders lists those that the issuer's books have.
func (a *answers) confirmedOrders() (ids []money.ID) {
	a.locked(func() {
		for ref := range a.orders {
			if !a.payments[ref].confirmedAt.IsZero() {
				ids = append(ids, ref.ID(a.network))
			}
		}
	})
	return ids
}

// totals goes by the issuer's books, which learn from the plan what became of the orders that had no answer.
func (a *answers) totals(planned func(money.ID) bool) (minted, redeemed uint64) {
	a.locked(func() {
		for ref, order := range a.orders {
			if h := a.payments[ref]; h.confirmedAt.IsZero() && (len(h.rejections) > 0 || !planned(ref.ID(a.network))) {
				continue
			} else if order.Kind == money.Mint {
				minted += order.Amount
			} else {
				redeemed += order.Amount
			}
		}
	})
	return minted, redeemed
}

func (r *Result) wrong(format string, args ...any) {
	if r.WrongAnswers++; len(r.Examples) < mostExamples {
		r.Examples = append(r.Examples, fmt.Sprintf(format, args...))
	}
}

// askAll puts some items to the cluster, a few hundred at a time.
func askAll[Item, Answer any](ctx context.Context, items []Item, ask func(context.Context, []Item) ([]Answer, error)) ([]Answer, error) {
	all := make([]Answer, len(items))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(questionsAtOnce)
	for from := 0; from < len(items); from += itemsPerQuestion {
		asking.Go(func() error {
			some, err := clients.Insist(ctx, patience, func(ctx context.Context) ([]Answer, error) {
				return ask(ctx, items[from:min(from+itemsPerQuestion, len(items))])
			})
			copy(all[from:], some)
			return err
		})
	}
	return all, asking.Wait()
}

// check asks the restored cluster about every payment, and compares that with what the clients were told. From the payments
// that it confirms follow the state of every coin that any payment names, the number of coins, and the supply.
func (a *answers) check(ctx context.Context, provider, auditor *client.Client, funding fund.Plan, r *Result) error {
	payments := map[money.Ref]held{}
	a.locked(func() {
		for ref, h := range a.payments {
			payments[ref] = *h
		}
		r.ConfirmedAfter = a.fresh
	})
	refs := slices.Collect(maps.Keys(payments))
	results, err := askAll(ctx, refs, func(ctx context.Context, refs []money.Ref) ([]client.Result, error) {
		results, err := provider.Outcomes(ctx, refs...)
		if slices.ContainsFunc(results, func(r client.Result) bool { return r.WorthRetrying() && r.Reason != api.Reason_REASON_UNDECIDED }) {
			err = errors.New("the cluster says to try again")
		}
		return results, err
	})
	if err != nil {
		return err
	}
	b := books{made: map[money.Coin]bool{}, spent: map[money.Coin]bool{}, supply: funding.Value(), coins: funding.Coins + 1}
	for i, ref := range refs {
		h := payments[ref]
		a.judge(ref, &h, results[i], r)
		b.enter(h.raw, results[i].Confirmed(), r)
		if h.confirmedAt.IsZero() || h.confirmedBy == a.restores || results[i].Confirmed() && i > itemsPerQuestion {
			continue
		}
		b.repeats = append(b.repeats, repeat{h.raw, results[i].Reason})
	}
	return errors.Join(b.repeat(ctx, provider, r), b.compare(ctx, provider, auditor, r))
}

func (a *answers) judge(ref money.Ref, h *held, now client.Result, r *Result) {
	id, confirmed := ref.ID(a.network), !h.confirmedAt.IsZero()
	if confirmed && h.confirmedBy < a.restores {
		r.Confirmed++
	}
	for _, was := range h.rejections {
		lostSince := confirmed && was.reason == api.Reason_REASON_LOST_IN_RESTORE && was.by > h.lastConfirmedBy
		if confirmed && !lostSince || now.Reason != was.reason && (now.Reason != api.Reason_REASON_LOST_IN_RESTORE || was.by == a.restores) {
			r.wrong("%s was answered %v, was confirmed: %t, and is now %s", id, was.reason, confirmed, now)
		}
	}
	if !confirmed || now.Confirmed() {
		return
	}
	if r.Lost++; now.Reason != api.Reason_REASON_LOST_IN_RESTORE || h.lastConfirmedBy == a.restores {
		r.wrong("%s was confirmed, and is now %s", id, now)
	} else {
		r.LostS = max(r.LostS, a.disasters[h.confirmedBy].Sub(h.confirmedAt).Round(10*time.Millisecond).Seconds())
	}
}
