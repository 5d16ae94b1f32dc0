//go:build long

package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Of four histories, one loses nothing, two salvage, and one goes back to old copies or to the recovery phrase.
func TestRandomHistoriesWithOverlappingCalls(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runOverlapping(t, seed) }) })
	}
}

// An overlap is a story in which other calls run, and time passes, while a call waits for the cluster.
// The coins of one look-up are read at different moments, as they are at different shards.
type overlap struct {
	*story
	steps  []func()
	depth  int
	copies []string
}

func runOverlapping(t *testing.T, seed uint64) {
	s := &story{
		ledger: newLedger(), t: t, random: rand.New(rand.NewPCG(seed, 1)), salvages: seed%4 > 0, losesPayments: seed%4 > 1,
		settled: map[money.Digest]bool{}, rejected: map[money.Digest]bool{}, taken: map[money.Coin]bool{}, refunds: map[money.Coin]money.Owner{},
	}
	o := &overlap{story: s}
	wallet.SetNonces(t, s.random.Uint64)
	s.w = createWith(t, knownPhrase, wallet.Options{})
	s.receive(s.gift(s.w.Address(), 3000))
	for range 12 { // small coins, so that a payment often has several inputs, or no change
		s.receive(s.gift(s.w.Address(), pick(s, []uint64{50, 50, 70, 100, 100, 400})))
	}
	o.steps = []func(){
		o.pay, o.payBill, o.payBill, s.sell, s.sell, o.showAgain, o.refund, o.refund, o.prepare, o.submit, o.submit, o.submit,
		o.cancel, o.cancel, o.resume, o.resume, o.resume, s.wait, s.stepClock, s.deliver, s.prune, o.check,
	}
	for range 40 {
		time.Sleep(time.Second)
		pick(s, o.steps)()
		switch {
		case seed%4 == 0:
		case seed%4 == 3 && s.oneIn(4):
			o.copies = append(o.copies, copyOf(t, s.w.path))
		case seed%4 == 3 && s.oneIn(6):
			o.goBack()
		case seed%4 < 3 && s.oneIn(3):
			s.past = append(s.past, s.rows())
		case seed%4 < 3 && s.oneIn(12):
			s.salvage()
		}
	}
	s.judge()
}

// goBack takes up an old copy of the file, if a check shows it to be one, or else restores the keys alone.
func (o *overlap) goBack() {
	var old testWallet
	if len(o.copies) == 0 || o.oneIn(5) {
		path := filepath.Join(o.t.TempDir(), "keys")
		old = adopt(o.t, path, must(wallet.RestoreKeys(path, knownPhrase, network, issuer, wallet.Options{NoMirror: true})))
	} else {
		old = open(o.t, copyOf(o.t, pick(o.story, o.copies)))
	}
	old.store.SendNoMarks()
	if !errors.Is(old.Check(o.t.Context(), o.ledger), wallet.ErrStale) {
		return
	}
	o.t.Log("going back to an old copy")
	o.w, o.behind = old, 0
	for _, r := range o.requests {
		must(o.w.NewRequest(r.Reference, r.Amount, time.Now().Add(time.Hour)))
	}
	for range o.random.IntN(4) {
		pick(o.story, o.steps)()
	}
	o.behind = 0
	o.checkAndAccept()
}

func (o *overlap) meanwhile() {
	if o.depth < 2 && o.oneIn(3+4*o.depth) {
		o.depth++
		time.Sleep(time.Millisecond)
		o.t.Log("meanwhile (")
		pick(o.story, o.steps)()
		o.t.Log(")")
		o.depth--
	}
}

func (o *overlap) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	o.meanwhile()
	defer o.meanwhile()
	return o.story.Submit(ctx, raw)
}

func (o *overlap) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	o.meanwhile()
	defer o.meanwhile()
	cut := o.random.IntN(len(refs) + 1)
	second, err2 := o.story.Outcomes(ctx, refs[cut:]...)
	first, err1 := o.story.Outcomes(ctx, refs[:cut]...)
	return append(first, second...), errors.Join(err1, err2)
}

func (o *overlap) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	defer o.meanwhile()
	cut := o.random.IntN(len(coins) + 1)
	second, _ := o.story.Coins(ctx, coins[cut:]...)
	o.meanwhile()
	first, err := o.story.Coins(ctx, coins[:cut]...)
	return append(first, second...), err
}

// ctx ends a call that waits for the change of the call which it has interrupted.
func (o *overlap) ctx() context.Context {
	ctx, cancel := context.WithTimeout(o.t.Context(), 10*time.Second)
	o.t.Cleanup(cancel)
	return ctx
}

func (o *overlap) pay() {
	o.believe(o.w.Pay(o.ctx(), o, o.stranger(), pick(o.story, []uint64{30, 100, 150, 500})))
}

func (o *overlap) payBill() {
	if len(o.bills) == 0 || o.oneIn(3) {
		o.bills = append(o.bills, wallet.Request{Network: network, To: o.stranger(), Amount: 70, Reference: "bill", Expiry: 1 << 40, Made: time.Now().Unix()})
	}
	o.believe(o.w.PayRequest(o.ctx(), o, pick(o.story, o.bills)))
}

func (o *overlap) showAgain() {
	r := pick(o.story, o.receipts)
	if _, err := o.w.Receive(o.ctx(), o, r); err == nil {
		if o.taken[r.Coin] {
			o.t.Errorf("it sells a second time for coin %.6s", r.Coin.Payment)
		}
		o.taken[r.Coin] = true
	}
}

func (o *overlap) refund() {
	if refunds := must(refundsInFile(o.w)); len(refunds) > 0 {
		coin := pick(o.story, refunds).Coin
		if _, known := o.refunds[coin]; !known {
			o.refunds[coin] = o.stranger()
		}
		o.believe(o.w.PayRefund(o.ctx(), o, coin, o.refunds[coin]))
	}
}

func (o *overlap) prepare() {
	validFor := pick(o.story, []time.Duration{0, 10 * time.Minute, 40 * time.Minute})
	order, err := o.w.PrepareRedeem(o.ctx(), o, pick(o.story, []uint64{30, 100, 450}), validFor)
	if o.oneIn(2) {
		order, err = o.w.PrepareMint(o.ctx(), o, o.w.Address(), 500, validFor)
	}
	if err == nil {
		o.orders = append(o.orders, signed(order))
	}
}

func (o *overlap) submit() {
	if len(o.orders) == 0 {
		o.prepare()
	} else {
		o.believe(o.w.Submit(o.ctx(), o, o.orders[max(0, len(o.orders)-1-o.random.IntN(3))]))
	}
}

func (o *overlap) cancel() {
	if pending := o.pending(); len(pending) > 0 {
		o.believe(o.w.Cancel(o.ctx(), o, pick(o.story, pending).SavedAs))
	}
}

func (o *overlap) resume() {
	if pending := o.pending(); len(pending) > 0 {
		p := pick(o.story, pending)
		p, _ = wallet.ResumeOne(o.w.Wallet, o.ctx(), o, p.Ref())
		o.believe(p, nil)
	}
}

func (o *overlap) check() {
	if err := o.w.Check(o.ctx(), o); errors.Is(err, wallet.ErrStale) && !o.salvages {
		o.t.Error("there is no other copy, and yet: ", err)
	}
}
