//go:build long

package wallet_test

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A cell is one owner, who makes one kind of payment through one fault. Its books are the ledger's, and not the wallet's.
type cell struct {
	t       *testing.T
	ctx     context.Context
	ledger  *upgraded
	cluster wallet.Cluster
	file    testWallet
	phone   *ecdsa.PrivateKey
	served  bool
	keyed   []wallet.PayOption
	owns    []money.Owner
}

// An act makes a payment. Any more than 0 gives it other contents.
type act func(w wallet.Handle, more uint64) (wallet.Payment, error)

var kindsOfPayment = []struct {
	name      string
	forPhones bool
	change    int64
	prepare   func(*cell, *wallet.Wallet) act
}{
	{"transfer", true, -30, func(c *cell, _ *wallet.Wallet) act {
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			return w.Pay(c.ctx, c.cluster, stranger, 30+more, c.keyed...)
		}
	}},
	{"request", true, -30, func(c *cell, _ *wallet.Wallet) act {
		bill := must(create(c.t).NewRequest("bill", 30, time.Now().Add(24*time.Hour)))
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			bill.Amount = 30 + more
			return w.PayRequest(c.ctx, c.cluster, bill, c.keyed...)
		}
	}},
	{"list", true, -30, func(c *cell, _ *wallet.Wallet) act {
		return func(w wallet.Handle, more uint64) (p wallet.Payment, _ error) {
			results, err := w.PayList(c.ctx, c.cluster, []wallet.Payee{{To: stranger, Amount: 10}, {To: stranger, Amount: 20 + more}}, c.keyed...)
			if len(results) > 0 {
				p.Result.Reason, p.Repeated = results[0].Reason, results[0].Repeated
			}
			return p, err
		}
	}},
	{"refund", false, -30, func(c *cell, w *wallet.Wallet) act {
		coin := c.sell(w, 99)
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			return w.PayRefund(c.ctx, c.cluster, coin, holders[more].Owner(), c.keyed...)
		}
	}},
	{"refund of a sale", false, -10, func(c *cell, w *wallet.Wallet) act {
		c.sell(w, 30)
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			return w.RefundSale(c.ctx, c.cluster, "sale", 10+more, stranger, c.keyed...)
		}
	}},
	{"reservation", true, -30, func(c *cell, _ *wallet.Wallet) act {
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			return w.Reserve(c.ctx, c.cluster, stranger, 30+more, time.Time{}, append(c.keyed, wallet.Lasting(time.Hour))...)
		}
	}},
	{"capture", true, 30, func(c *cell, w *wallet.Wallet) act {
		token, _ := must(funded(c.t, c.ledger.ledger, 100).Reserve(c.ctx, c.cluster, w.Address(), 60, time.Now().Add(24*time.Hour))).Token()
		must(w.TakeToken(c.ctx, c.cluster, token, time.Now().Add(time.Hour)))
		return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
			return w.Capture(c.ctx, c.cluster, token, 30+more)
		}
	}},
	{"reclaim", true, 30, func(c *cell, w *wallet.Wallet) act {
		p, _ := w.Reserve(c.ctx, c.cluster, stranger, 30, time.Now().Add(time.Hour))
		if c.phone != nil {
			c.sign(w)
		}
		token, _ := p.Token()
		c.ledger.elapsed = 2 * time.Hour
		return func(w wallet.Handle, _ uint64) (wallet.Payment, error) {
			r, err := w.Reclaim(c.ctx, c.cluster, token, 0)
			return r.Payment, err
		}
	}},
	{"mint", false, 30, func(c *cell, _ *wallet.Wallet) act {
		return c.ordering(func(w wallet.Handle, amount uint64) (*wallet.Order, error) {
			return w.PrepareMints(c.ctx, c.cluster, []wallet.Payee{{To: w.Address(), Amount: amount}}, 20*time.Minute, c.keyed...)
		})
	}},
	{"redeem", false, -30, func(c *cell, _ *wallet.Wallet) act {
		return c.ordering(func(w wallet.Handle, amount uint64) (*wallet.Order, error) {
			return w.PrepareRedeem(c.ctx, c.cluster, amount, 20*time.Minute, c.keyed...)
		})
	}},
}

// faultsOfPayment each surround the first call. mustPay says that repeats must end with the payment confirmed.
var faultsOfPayment = []struct {
	name    string
	mustPay bool
	around  func(c *cell, first func())
}{
	{"no fault", true, func(_ *cell, first func()) { first() }},
	{"a kill before it arrives", true, func(c *cell, first func()) { c.kill(&c.ledger.before, first) }},
	{"a kill after it settles", true, func(c *cell, first func()) { c.kill(&c.ledger.after, first) }},
	{"a long outage", false, func(c *cell, first func()) {
		c.kill(&c.ledger.before, first)
		c.ledger.elapsed += time.Hour
	}},
	{"a pruned outcome", true, func(c *cell, first func()) {
		c.kill(&c.ledger.after, first)
		c.ledger.elapsed, c.ledger.pruned = c.ledger.elapsed+time.Hour, true
	}},
	{"lost history", false, func(c *cell, first func()) {
		first()
		c.file = fromPhrase(c.t, c.cluster)
		c.addOwner()
		c.accept()
	}},
	{"a salvage", true, func(c *cell, first func()) {
		first()
		c.file = salvageOf(c.t, rowsOf(c.t, must(os.ReadFile(c.file.path))))
		c.accept()
	}},
	{"a salvage that lacks it", false, func(c *cell, first func()) {
		rows := rowsOf(c.t, must(os.ReadFile(c.file.path)))
		first()
		c.file = salvageOf(c.t, rows)
		c.accept()
	}},
	{"a restore", false, func(c *cell, first func()) {
		restored := restoredUpgraded{backupOf(c.ledger.ledger)}
		first()
		c.ledger.ledger, c.cluster = restored.ledger, restored
		recheck(c.t, c.file, restored)
	}},
	{"a succession", true, func(c *cell, first func()) {
		c.kill(&c.ledger.after, first)
		heir, treasury := money.GenerateKey(), create(c.t)
		for coin := range c.ledger.unspent {
			if coin.Value == 0 {
				check(treasury.SetAuthority(coin))
			}
		}
		c.ledger.successor = heir.Owner()
		order := signed(must(treasury.PrepareSuccession(c.ctx, c.cluster, heir.Owner(), 0)))
		check(order.Sign(heir))
		p := must(treasury.Submit(c.ctx, c.cluster, order))
		delete(c.ledger.outcomes, p.Ref()) // so that it is not counted as the owner's
	}},
}

func (c *cell) addOwner() *wallet.Wallet {
	if c.phone != nil {
		return must(c.file.store.AddDevice("ann", must(money.P256KeyOf(c.phone.Public()))))
	}
	return must(c.file.store.AddWallet("ann"))
}

// sell has 30 paid for a request.
func (c *cell) sell(w *wallet.Wallet, price uint64) money.Coin {
	r := c.ledger.give(must(w.NewRequest("sale", price, time.Now().Add(time.Hour))).To, 1, 30)[0]
	must(w.Take(c.ctx, c.cluster, r))
	c.owns = append(c.owns, r.Coin.Owner)
	return r.Coin
}

func (c *cell) ordering(prepare func(wallet.Handle, uint64) (*wallet.Order, error)) act {
	return func(w wallet.Handle, more uint64) (wallet.Payment, error) {
		order, err := prepare(w, 30+more)
		if err != nil {
			return wallet.Payment{}, err
		}
		return w.Submit(c.ctx, c.cluster, signed(order), c.keyed...)
	}
}

func (c *cell) kill(hook *func() error, first func()) {
	var survivor testWallet
	*hook = func() error { survivor = c.file.image(c.t); return errLost }
	first()
	*hook, c.file = nil, survivor
}

func (c *cell) accept() {
	wantErrorIs(c.t, c.file.store.CheckAll(c.ctx, c.cluster), wallet.ErrStale)
	check(c.file.store.AcceptAll())
	c.ledger.elapsed += 2 * window
}

func (c *cell) sign(w wallet.Handle) (wallet.Payment, error) {
	all := must(w.Payments())
	id := all[slices.IndexFunc(all, wallet.Payment.Pending)].ID()
	return w.Sign(c.ctx, c.cluster, id, must(money.SignP256(c.phone, id[:])))
}

func (c *cell) call(do act, more uint64) (wallet.Payment, error) {
	var w wallet.Handle = must(c.file.store.Wallet("ann"))
	if c.served {
		ctx, stop := context.WithCancel(c.ctx)
		ended := make(chan error, 1)
		go func() { ended <- c.file.store.Serve(ctx, c.cluster) }()
		defer func() { stop(); <-ended }()
		remote, err := wallet.Connect(c.file.path, "")
		for ; err != nil && len(ended) == 0; remote, err = wallet.Connect(c.file.path, "") {
			time.Sleep(time.Millisecond)
		}
		w = must(must(remote, err).Wallet("ann"))
	}
	p, err := do(w, more)
	if errors.Is(err, wallet.ErrUnsigned) {
		return c.sign(w)
	}
	return p, err
}

// books returns how many payments have settled, and what the owner truly holds.
func (c *cell) books() (settled int, held int64) {
	for _, reason := range c.ledger.outcomes {
		if reason == api.Reason_REASON_SETTLED {
			settled++
		}
	}
	for _, address := range c.owns {
		held += int64(heldBy(c.ledger.ledger, address))
	}
	return settled, held
}

func TestEveryKindIsPaidOnce(t *testing.T) {
	for k, kind := range kindsOfPayment {
		for f, fault := range faultsOfPayment {
			for way := range 4 {
				served, phone := way%2 == 1, way >= 2
				if phone && !kind.forPhones {
					continue
				}
				t.Run(fmt.Sprint(k, f, way), func(t *testing.T) { // a longer name would not fit a socket's path
					t.Parallel()
					t.Logf("%s, %s, served %t, phone %t", kind.name, fault.name, served, phone)
					l := newUpgraded()
					c := &cell{t: t, ctx: t.Context(), ledger: l, cluster: l, served: served, file: createWith(t, knownPhrase, wallet.Options{}), keyed: []wallet.PayOption{wages, wallet.KeyMadeAt(time.Now())}}
					if phone {
						c.phone, _ = newP256()
					}
					w := c.addOwner()
					c.owns = []money.Owner{w.Address()}
					must(w.Take(c.ctx, l, l.give(w.Address(), 1, 100)[0]))
					do := kind.prepare(c, w)
					settledBefore, heldBefore := c.books()
					var told bool
					ask := func() {
						earlier, _ := c.books()
						p, err := c.call(do, 0)
						settled, held := c.books()
						paid, unknown := settled-settledBefore, errors.Is(err, wallet.ErrPending) || errors.Is(err, wallet.ErrMaybePaid)
						if told = p.Result.Confirmed(); paid > 1 || held != heldBefore+int64(paid)*kind.change || told && paid == 0 || !told && !unknown && paid > 0 || told && settled == earlier && !p.Repeated {
							t.Fatalf("it has settled %d times, and moved %d; the answer is %s, repeated %t: %v", paid, held-heldBefore, p.Result, p.Repeated, err)
						}
					}
					fault.around(c, ask)
					ask()
					ask()
					hasKey := kind.name != "capture" && kind.name != "reclaim"
					if fault.mustPay && !told || fault.name == "a restore" && told == hasKey {
						t.Errorf("in the end, confirmed is %t", told)
					}
					if told && kind.name != "reclaim" {
						wantErrorIs(t, errorOf(c.call(do, 1)), wallet.ErrConflict)
					}

					w = must(c.file.store.Wallet("ann"))
					b, lines := must(w.Balance()), append(must(w.Statement(wallet.Period{})), wallet.Line{})
					_, held := c.books()
					forgot := fault.name == "lost history" || fault.name == "a salvage that lacks it"
					adjusted := slices.ContainsFunc(lines, func(l wallet.Line) bool { return l.Kind == wallet.LineAdjusted })
					if has := int64(b.Spendable); b.Pending > 0 || has > held || has < held && !forgot || lines[0].Balance != b.Spendable || adjusted && !forgot && fault.name != "a restore" {
						t.Errorf("the owner holds %d, the balance is %+v, and the statement %+v", held, b, lines)
					}
				})
			}
		}
	}
}
