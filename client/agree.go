package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/money"
)

// giverKey is the key of a context's *string, in which [notingGiver] puts the site whose certificate an answer came under.
type giverKey struct{}

type notingGiver struct{ http.RoundTripper }

// RoundTrip implements [http.RoundTripper].
func (n notingGiver) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := n.RoundTripper.RoundTrip(request)
	if err == nil && request.Context().Value(giverKey{}) != nil {
		noteGiver(request.Context(), siteOf(response.TLS.PeerCertificates[0]))
	}
	return response, err
}

func noteGiver(ctx context.Context, site string) {
	if giver, wanted := ctx.Value(giverKey{}).(*string); wanted {
		*giver = site
	}
}

// agreement puts questions to two sites.
type agreement struct {
	outcomes *batcher[money.Ref, Result]
	coins    *batcher[money.Coin, api.CoinState]

	mu   sync.Mutex
	late map[int]time.Duration // for each site that was late or failed, until when it is asked last
	took time.Duration         // how long a site's answer has lately taken
}

func newAgreement(c *Client) *agreement {
	return &agreement{
		outcomes: newBatcher(func(ctx context.Context, refs []money.Ref) ([]Result, error) {
			return c.askOutcomes(WithTwoSites(ctx), refs)
		}),
		coins: newBatcher(func(ctx context.Context, coins []money.Coin) ([]api.CoinState, error) {
			return c.askCoins(WithTwoSites(ctx), coins)
		}),
		late: make(map[int]time.Duration),
	}
}

// order returns the sites' positions, with the home first and the one that was most recently late last.
func (a *agreement) order(sites int, now time.Duration) (order []int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for site := range sites {
		order = append(order, site)
	}
	slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(max(a.late[x], now), max(a.late[y], now)) })
	return order
}

func (a *agreement) noteLate(site int, until time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.late[site] = until
}

// noteAnswer takes how long a site's answer took. One that was held up by a failover counts for little more than a late one.
func (a *agreement) noteAnswer(took time.Duration) {
	const answers = 8 // that the mean is taken over
	a.mu.Lock()
	defer a.mu.Unlock()
	a.took += (min(took, 2*sender.SilentAfter) - a.took) / answers
}

// patience returns how long two sites have before the others are asked. While all answers are slow, asking five would only make them slower.
func (a *agreement) patience() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(3*a.took/2, sender.SilentAfter)
}

// same compares two answers, but for the sites that gave them.
func same(a, b any) bool {
	if first, ok := a.(Result); ok {
		return first.Reason == b.(Result).Reason
	}
	return a == b
}

// tryAgain is the answer for an item on which no two sites agree.
func tryAgain[Answer any]() Answer {
	if answer, ok := any(api.CoinState_COIN_STATE_TRY_AGAIN).(Answer); ok {
		return answer
	}
	answer, _ := any(Result{Reason: api.Reason_REASON_UNAVAILABLE}).(Answer) // or else the zero [TurnAnswer]
	return answer
}

// isRefusal reports whether an answer says nothing of its item.
func isRefusal[Answer any](answer Answer) bool {
	if r, ok := any(answer).(Result); ok {
		return r.WorthRetrying() && r.Reason != api.Reason_REASON_UNDECIDED
	}
	return any(answer) == api.CoinState_COIN_STATE_TRY_AGAIN || any(answer) == TurnAnswer{}
}

// shares reports whether a list has any of the agreed answers that is no refusal.
func shares[Answer any](list, answers []Answer) bool {
	for item, answer := range answers {
		if !isRefusal(answer) && same(list[item], answer) {
			return true
		}
	}
	return false
}

// agreed returns for each item an answer that two sites' lists share, which is a refusal only if they share no other. It also returns whether every item has one.
func agreed[Answer any](lists [][]Answer) (answers []Answer, whole bool) {
	answers, whole = slices.Repeat([]Answer{tryAgain[Answer]()}, len(lists[0])), true
	for item := range answers {
		found := false
		for i := 1; i < len(lists) && isRefusal(answers[item]); i++ {
			if slices.ContainsFunc(lists[:i], func(other []Answer) bool { return same(other[item], lists[i][item]) }) {
				answers[item], found = lists[i][item], true
			}
		}
		whole = whole && found
	}
	return answers, whole
}

// askTwo asks two sites about so many items, and all the others once those are late, fail, differ or refuse everything.
// It takes one list from each site that certificates name, however many addresses a thief answers at.
func askTwo[Answer any](ctx context.Context, c *Client, items, bytes int, question func(context.Context, validator) ([]Answer, error)) ([]Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		site    int
		giver   string
		answers []Answer
		err     error
	}
	validators := c.validators()
	order, replies, left := c.agreement.order(len(validators), c.now()), make(chan reply, len(validators)), make(chan struct{}, len(validators))
	awaited := make(map[int]bool)
	ask := func(count int) {
		count = min(count, len(order))
		for _, site := range order[:count] {
			awaited[site] = true
			go func() {
				var giver string
				answers, err := askSite(context.WithValue(ctx, giverKey{}, &giver), c, validators[site], bytes, left, question)
				if err == nil && len(answers) != items {
					err = fmt.Errorf("a validator gave %d answers to %d questions", len(answers), items)
				}
				replies <- reply{site, giver, answers, err}
			}()
		}
		order = order[count:]
	}
	var lists [][]Answer
	heard := make(map[string]reply)
	var failures []error
	var late <-chan time.Time
	for ask(2); len(awaited) > 0; {
		select {
		case <-left: // a copy is late only once it has had its turn on the link
			late = time.After(c.agreement.patience())
		case <-late:
			for site := range awaited {
				c.agreement.noteLate(site, c.now()+sender.Probation)
			}
			if len(order) == 0 && len(lists) > len(validators)/2 {
				clear(awaited) // the rest may be gone
			}
			ask(len(order))
			late = time.After(sender.SilentAfter)
		case r := <-replies:
			if _, twice := heard[r.giver]; twice && r.err == nil {
				r.err = fmt.Errorf("its certificate is of site %s, which has answered already", r.giver)
			}
			if delete(awaited, r.site); r.err != nil {
				c.agreement.noteLate(r.site, c.now()+sender.Probation)
				failures = append(failures, fmt.Errorf("site %s: %w", c.config.Sites[r.site].Name, r.err))
			} else if heard[r.giver], lists = r, append(lists, r.answers); len(lists) == 1 {
				continue
			} else if answers, whole := agreed(lists); whole && shares(answers, answers) {
				for _, r := range heard { // a site that was late while a leader was replaced goes before those that are gone
					until := c.now() + sender.Probation
					if shares(r.answers, answers) {
						until = 0
					}
					c.agreement.noteLate(r.site, until)
				}
				return answers, nil
			}
			ask(len(order))
		case <-ctx.Done():
			return nil, fmt.Errorf("no two sites answered in time: check that the cluster is running\n%w", errors.Join(append(failures, context.Cause(ctx))...))
		case <-c.ctx.Done():
			return nil, ErrClosed
		}
	}
	if len(lists) < 2 {
		return nil, fmt.Errorf("no two sites answered: check that the cluster is running\n%w", errors.Join(failures...))
	}
	answers, _ := agreed(lists)
	return answers, nil
}

// askSite waits for room on the provider's link, says that it has left, and tries a site's validators until one can be reached.
func askSite[T any](ctx context.Context, c *Client, site []validator, bytes int, left chan<- struct{}, question func(context.Context, validator) (T, error)) (answer T, err error) {
	turn := c.questions.join(bytes)
	select {
	case <-turn.come():
	case <-ctx.Done():
		c.questions.leave(turn)
		return answer, connect.NewError(connect.CodeCanceled, ctx.Err())
	}
	left <- struct{}{}
	for _, i := range c.orderOf(len(site)) {
		asked := c.now()
		if answer, err = question(turn.within(ctx), site[i]); err == nil {
			c.agreement.noteAnswer(c.now() - asked)
		}
		if !unreachable(err) {
			break
		}
	}
	c.questions.end(ctx, turn, err)
	return answer, err
}
