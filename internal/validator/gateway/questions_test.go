package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

func TestPackedQuestionsGetTheSameAnswers(t *testing.T) {
	r := newRig(t)
	p, never, provider := r.payment(), r.payment(), r.provider()
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	made, shared := p.Coin(p.ID(), 0), never.Coin(never.ID(), 0)
	shared.Owner = must(money.NewOwner(1, money.PublicKey{1}, money.PublicKey{2}))
	coins := must(provider.Coins(t.Context(), connect.NewRequest(&api.CoinsRequest{PackedCoins: made.Append(shared.Append(nil))}))).Msg
	if !coins.TakesPacked || !slices.Equal(coins.States, []api.CoinState{api.CoinState_COIN_STATE_ABSENT, api.CoinState_COIN_STATE_UNSPENT}) {
		t.Errorf("the coins are %v", coins)
	}
	outcomes := must(provider.Outcomes(t.Context(), connect.NewRequest(&api.OutcomesRequest{PackedRefs: api.AppendRef(api.AppendRef(nil, p.Ref()), never.Ref())}))).Msg
	if !outcomes.TakesPacked || !slices.Equal(outcomes.Reasons, []api.Reason{api.Reason_REASON_SETTLED, api.Reason_REASON_UNDECIDED}) {
		t.Errorf("the outcomes are %v", outcomes)
	}

	coin, ref, rich := made.Append(nil), api.AppendRef(nil, p.Ref()), made
	rich.Value = money.MaxValue + 1
	for name, request := range map[string]*api.CoinsRequest{
		"cut short": {PackedCoins: coin[:len(coin)-1]}, "too many": {PackedCoins: slices.Repeat(coin, api.MaxRequestItems+1)},
		"too rich": {PackedCoins: rich.Append(nil)}, "both sorts": {PackedCoins: coin, Coins: []*api.Coin{api.NewCoin(made)}},
	} {
		if _, err := provider.Coins(t.Context(), connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("coins that are %s: %v", name, err)
		}
	}
	for _, packed := range [][]byte{ref[1:], slices.Repeat(ref, api.MaxRequestItems+1)} {
		if _, err := provider.Outcomes(t.Context(), connect.NewRequest(&api.OutcomesRequest{PackedRefs: packed})); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%d bytes of refs: %v", len(packed), err)
		}
	}
}

func TestAnAnswerSaysHowLongItsQuestionWasHeld(t *testing.T) {
	const hold = 50 * time.Millisecond
	r := newRig(t)
	p, provider := r.payment(), r.provider()
	coin := p.Coin(p.ID(), 0)
	for name, ask := range map[string]func() uint32{
		"Outcomes": func() uint32 {
			return must(provider.Outcomes(t.Context(), connect.NewRequest(&api.OutcomesRequest{PackedRefs: api.AppendRef(nil, p.Ref())}))).Msg.HeldMillis
		},
		"Coins": func() uint32 {
			return must(provider.Coins(t.Context(), connect.NewRequest(&api.CoinsRequest{PackedCoins: coin.Append(nil)}))).Msg.HeldMillis
		},
		"a stream": func() uint32 {
			stream := provider.SubmitStream(t.Context())
			must(0, stream.Send(&api.SubmitStreamRequest{Coins: coin.Append(nil), LookUp: 1}))
			must(0, stream.CloseRequest())
			for {
				if response := must(stream.Receive()); len(response.LookUps) > 0 {
					return response.LookUps[0].HeldMillis
				}
			}
		},
	} {
		r.core.mu.Lock()
		go func() {
			defer r.core.mu.Unlock()
			for !r.core.asked.Swap(false) && !r.core.sought.Swap(false) {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(hold)
		}()
		began := time.Now()
		if held := time.Duration(ask()) * time.Millisecond; held < hold || held > time.Since(began) {
			t.Errorf("%s: it was held for %v, and took %v", name, held, time.Since(began))
		}
	}
}

// A slowCore answers nothing by itself.
type slowCore struct {
	*fakeCore
	asked   chan func()
	lookUps [][]protocol.Hash
}

func (c *slowCore) Ask(refs []protocol.Ref, reply func(int, protocol.Answer)) {
	for i := range refs {
		c.asked <- func() { reply(i, protocol.Confirmed) }
	}
}

func (c *slowCore) Lookup(hashes []protocol.Hash, reply func(int, protocol.CoinState)) {
	c.lookUps = append(c.lookUps, hashes)
	c.fakeCore.Lookup(hashes, reply)
}

// withSlowCore returns a gateway that has no port and no worker.
func (r *rig) withSlowCore() (*Gateway, *slowCore) {
	config, core := r.config, &slowCore{fakeCore: r.core, asked: make(chan func(), 2*maxOldQuestions)}
	config.Core = core
	return New(config), core
}

func TestOldQuestionsAreRefusedByTheWholeCallAndByProvider(t *testing.T) {
	r := newRig(t)
	g, core := r.withSlowCore()
	go g.work(t.Context())
	id, flooder, other := must(r.cluster.Credential(protocol.Provider, "")).Identity, newAccount("flooder"), newAccount("other")
	gone, leave := context.WithCancel(t.Context())
	leave()
	// admitted makes a call whose caller leaves at once.
	admitted := func(who *account, items int, expiry int64) bool {
		reasons, err := g.outcomesOf(context.WithValue(gone, callKey{}, &call{caller: caller{account: who, id: id}}), slices.Repeat([]money.Ref{{Expiry: expiry}}, items))
		if err == nil && !slices.Equal(reasons, slices.Repeat([]api.Reason{api.Reason_REASON_OVERLOADED}, items)) {
			t.Errorf("a call was refused in part")
		}
		return err != nil
	}
	const items, old = 1000, 1
	open := 0
	for ; open <= maxOldQuestions && admitted(flooder, items, old); open += items {
	}
	if open != maxOldQuestions/items*items || !admitted(other, items, old) || !admitted(flooder, items, r.payment().Expiry) {
		t.Fatalf("%d old questions were admitted, or they kept out another provider's, or its own new ones", open)
	}
	for range open + 2*items {
		(<-core.asked)()
	}
	if left := flooder.oldQuestions.Load() + other.oldQuestions.Load(); left != 0 || !admitted(flooder, items, old) {
		t.Errorf("%d questions still count", left)
	}
}

func TestABatchsLookUpsLeaveTogether(t *testing.T) {
	r := newRig(t)
	p := r.payment()
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	g, core := r.withSlowCore()
	made, unmade, bank := p.Coin(p.ID(), 0), p.Coin(money.ID{}, 0), intake.NewAccount()
	calls := []coinQuestions{{coins: []money.Coin{unmade, made}}, {coins: []money.Coin{made}}, {coins: []money.Coin{unmade}}}
	for i := range calls {
		calls[i].answers = newAnswers[api.CoinState](len(calls[i].coins))
		g.queue.Admit(bank.Calls.Questions, calls[i], len(calls[i].coins), time.Now())
	}
	g.newWorker().runBatch(t.Context(), func() {})
	for _, q := range calls {
		for i, coin := range q.coins {
			if state := q.answers.list[i].Get(); state == 0 || state == api.CoinState_COIN_STATE_UNSPENT != (coin == made) || len(core.lookUps) != 1 {
				t.Errorf("a coin is %v, after %d look-ups", state, len(core.lookUps))
			}
		}
	}
}
