package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// ErrLedgerWentBack means that two sites deny a payment which two sites had confirmed to this client, and that no restore explains it.
// The client then takes no payment, and gives no answer that needs two sites, until the payment is back. It remembers that payment in [Config.StateDir].
var ErrLedgerWentBack = errors.New("the ledger has gone back, or has been founded again: tell the operator")

const (
	// suspectSilence is less than it takes to put three sites back, or to install four. A client that gets answers more often checks nothing.
	suspectSilence = 3 * time.Second
	// checkPatience bounds how long a check holds answers up, since the payment's coordinator may be away. It is also the pause between tries.
	checkPatience = time.Second
)

// A memory is the latest payment that two sites have confirmed. After a silence, it asks whether the ledger still has that.
// Both words are two sites', so one stolen validator cannot stop the client. See journal/founding-once.md.
type memory struct {
	mu       sync.Mutex
	latest   money.Ref
	heardAt  time.Duration
	checking context.Context // nil unless a check is under way; it ends when answers need wait no longer
	denial   error
}

func (m *memory) err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.denial
}

func (m *memory) lastConfirmed() money.Ref {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

// noteConfirmed takes a payment's confirmation, on which two sites agree.
func (c *Client) noteConfirmed(ref money.Ref) {
	c.noteAnswer()
	c.memory.remember([]money.Ref{ref}, []Result{{Reason: api.Reason_REASON_SETTLED}})
}

// checkEarlierRun asks whether the ledger still has the last payment that an earlier run saw confirmed.
func (c *Client) checkEarlierRun(ctx context.Context) {
	c.memory.latest, c.memory.heardAt = loadState[money.Ref](c.state, confirmedFile), -2*suspectSilence
	if checking := c.noteAnswer(); checking != nil {
		select {
		case <-checking.Done():
		case <-ctx.Done():
		}
	}
}

// remember takes two sites' results, unless it is in doubt whose ledger gave them.
func (m *memory) remember(refs []money.Ref, results []Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, r := range results {
		if r.Confirmed() && m.checking == nil && refs[i].Expiry >= m.latest.Expiry {
			m.latest = refs[i]
		}
	}
}

// askSameLedger puts a question to two sites, and withholds the answers if their ledger is found to have gone back.
func askSameLedger[Item, Answer any](ctx context.Context, c *Client, b *batcher[Item, Answer], items []Item) ([]Answer, error) {
	answers, err := b.ask(ctx, items)
	if err != nil || !slices.ContainsFunc(answers, func(a Answer) bool { return !isRefusal(a) }) {
		return answers, err
	}
	if checking := c.noteAnswer(); checking != nil {
		select {
		case <-checking.Done():
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if err := c.memory.err(); err != nil {
		return nil, err
	}
	return answers, nil
}

// noteAnswer starts a check if the answer ends a silence, and returns any that is under way.
func (c *Client) noteAnswer() context.Context {
	m := &c.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	now := c.now()
	if m.checking == nil && m.latest != (money.Ref{}) && now-m.heardAt > suspectSilence {
		checking, release := context.WithTimeout(c.ctx, checkPatience)
		m.checking = checking
		go c.checkLedger(m.latest, release)
	}
	m.heardAt = now
	return m.checking
}

// checkLedger asks about a confirmed payment until the ledger accounts for it.
func (c *Client) checkLedger(ref money.Ref, release func()) {
	defer release()
	for {
		ctx, cancel := context.WithTimeout(c.ctx, firstAnswerTimeout)
		results, err := c.askOutcomes(WithTwoSites(ctx), []money.Ref{ref})
		if cancel(); err == nil && c.memory.judge(ref.ID(c.config.Network), results[0], c.state) {
			return
		}
		select {
		case <-time.After(checkPatience):
		case <-c.ctx.Done():
			return
		}
	}
}

// judge takes what two sites now say of a confirmed payment, and reports whether that ends the check.
func (m *memory) judge(id money.ID, r Result, state stateDir) (accounted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case r.Confirmed(), r.Reason == api.Reason_REASON_LOST_IN_RESTORE, r.Reason == api.Reason_REASON_TOO_OLD_TO_SAY:
		m.checking, m.denial = nil, nil
	case !isRefusal(r):
		m.denial = fmt.Errorf("payment %s was confirmed, and two sites now say %q: %w%s", id, r, ErrLedgerWentBack, state.advice(confirmedFile))
	}
	return m.checking == nil
}
