package wallet_test

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/provider/turn/turntest"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const window = 5 * time.Minute

var (
	network   = money.Network{3}
	holders   = []money.PrivateKey{money.KeyFromSeed(money.Seed{1}), money.KeyFromSeed(money.Seed{2}), money.KeyFromSeed(money.Seed{3})}
	issuer, _ = money.NewOwner(2, holders[0].Public(), holders[1].Public(), holders[2].Public())
	stranger  = money.KeyFromSeed(money.Seed{4}).Owner() // a payee that has no wallet here
	errLost   = errors.New("the connection was lost")
)

// A ledger is a cluster in memory, with the real one's rules.
type ledger struct {
	mu       sync.Mutex // guards the two maps, and excuse
	unspent  map[money.Coin]bool
	outcomes map[money.Ref]api.Reason
	turns    *turntest.Turns
	taken    atomic.Int64 // turns
	elapsed  time.Duration
	pruned   bool
	// excuse, if set, is the answer to the next question about outcomes.
	excuse api.Reason
	// before and after, if set, run around each settlement, and before runs ahead of each new turn too. An error is returned to the wallet.
	before, after func() error
}

func newLedger() *ledger {
	return &ledger{turns: new(turntest.Turns), unspent: map[money.Coin]bool{money.GenesisAuthority(network, issuer): true}, outcomes: map[money.Ref]api.Reason{}}
}

func (l *ledger) Info() client.Info {
	return client.Info{Network: network, Issuer: issuer, AdmissionWindow: window, ClockOffset: l.elapsed}
}

func (l *ledger) Submit(_ context.Context, raw []byte) (client.Result, error) {
	var p money.Payment
	ref, err := p.Decode(raw)
	if err == nil {
		err = p.Verify(network, issuer)
	}
	if err != nil {
		return client.Result{Reason: api.InvalidReason(money.ReasonOf(err))}, nil
	}
	if err := run(l.before); err != nil {
		return client.Result{}, err
	}
	if time.Unix(p.Expiry, 0).After(time.Now().Add(l.elapsed + window)) {
		return client.Result{}, errors.New("too early")
	}
	l.mu.Lock()
	if l.outcome(ref) == api.Reason_REASON_UNDECIDED {
		l.outcomes[ref] = l.swap(&p)
	}
	reason := l.outcome(ref)
	l.mu.Unlock()
	if isMark := reason == api.Reason_REASON_INPUT_ABSENT && len(p.Outputs) > 0 && p.Outputs[0].Value == 1 && p.Inputs[0].Output == p.Outputs[0]; isMark { // or the payment that follows would never be sent
		return client.Result{Reason: reason}, nil
	}
	if err := run(l.after); err != nil {
		return client.Result{}, err
	}
	return client.Result{Reason: reason}, nil
}

func (l *ledger) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if l.turns.IsLook(raw) {
		return l.turns.Advance(ctx, raw)
	} else if err := run(l.before); err != nil {
		return client.TurnAnswer{}, err
	}
	l.taken.Add(1)
	return l.turns.Advance(ctx, raw)
}

func run(hook func() error) error {
	if hook == nil {
		return nil
	}
	return hook()
}

func (l *ledger) swap(p *money.Payment) api.Reason {
	for _, coin := range p.Inputs {
		if !l.unspent[coin] {
			return api.Reason_REASON_INPUT_ABSENT
		}
	}
	for _, coin := range p.Inputs {
		delete(l.unspent, coin)
	}
	for i := range p.Outputs {
		l.unspent[p.Coin(p.ID(), i)] = true
	}
	return api.Reason_REASON_SETTLED
}

func (l *ledger) outcome(ref money.Ref) api.Reason {
	expired := time.Now().Add(l.elapsed).Unix() > ref.Expiry
	switch reason, ok := l.outcomes[ref]; {
	case expired && l.pruned:
		return api.Reason_REASON_TOO_OLD_TO_SAY
	case ok:
		return reason
	case expired:
		return api.Reason_REASON_EXPIRED
	}
	return api.Reason_REASON_UNDECIDED
}

func (l *ledger) Outcomes(_ context.Context, refs ...money.Ref) (results []client.Result, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ref := range refs {
		results = append(results, client.Result{Reason: cmp.Or(l.excuse, l.outcome(ref))})
	}
	l.excuse = 0
	return results, nil
}

func (l *ledger) Coins(_ context.Context, coins ...money.Coin) (states []api.CoinState, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, coin := range coins {
		state := api.CoinState_COIN_STATE_ABSENT
		if l.unspent[coin] {
			state = api.CoinState_COIN_STATE_UNSPENT
		}
		states = append(states, state)
	}
	return states, nil
}

// loseMarksAndTurns leaves a wallet only its own machine to tell it that it is an old copy.
func (l *ledger) loseMarksAndTurns() {
	l.loseMarks()
	l.turns = new(turntest.Turns)
}

func (l *ledger) loseMarks() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.outcomes, func(_ money.Ref, r api.Reason) bool { return r == api.Reason_REASON_INPUT_ABSENT })
}

func (l *ledger) supply() (sum uint64) {
	for coin := range l.unspent {
		sum += coin.Value
	}
	return sum
}

// give makes coins from nothing, and returns their receipts.
func (l *ledger) give(to money.Owner, coins int, value uint64) (receipts []wallet.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range coins {
		ref := money.Ref{Expiry: l.Info().Expiry(), Digest: money.Digest(money.GenerateKey().Public())}
		coin := money.Coin{Payment: ref.ID(network), Output: money.Output{Owner: to, Value: value}}
		l.unspent[coin] = true
		receipts = append(receipts, wallet.Receipt{Ref: ref, Coin: coin})
	}
	return receipts
}
