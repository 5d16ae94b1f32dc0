package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// knownPhrase gives the same keys in every run.
var knownPhrase = strings.Repeat("abandon ", 23) + "art"

func runHistories(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runHistory(t, seed) })
	}
}

// A story is one wallet's random history, and the cluster as the wallet sees it over a bad link.
type story struct {
	*ledger
	t      *testing.T
	random *rand.Rand
	w      testWallet

	// What a salvage may lose. If both a payment and every row that shows it are lost, nothing can tell that it was made.
	salvages, losesPayments bool
	past                    []map[string][]byte // the store's rows at some earlier times

	calm     bool
	behind   time.Duration // how far the host's clock has been set back
	onTheWay [][]byte

	settled, rejected map[money.Digest]bool // what has happened, and what the wallet has said
	receipts          []wallet.Receipt
	taken             map[money.Coin]bool
	requests, bills   []wallet.Request
	refunds           map[money.Coin]money.Owner
	orders            []*wallet.Order
}

func runHistory(t *testing.T, seed uint64) (unspent map[money.Coin]bool) {
	synctest.Test(t, func(t *testing.T) {
		s := &story{
			ledger: newLedger(), t: t, random: rand.New(rand.NewPCG(seed, 0)), salvages: seed%4 > 0, losesPayments: seed%4 == 3,
			settled: map[money.Digest]bool{}, rejected: map[money.Digest]bool{}, taken: map[money.Coin]bool{}, refunds: map[money.Coin]money.Owner{},
		}
		wallet.SetNonces(t, s.random.Uint64)
		s.w = createWith(t, knownPhrase, wallet.Options{})
		for range 3 {
			s.receive(s.gift(s.w.Address(), 10_000))
		}
		steps := []func(){
			s.pay, s.payBill, s.payBill, s.sell, s.sell, s.showAgain, s.refund, s.refund, s.prepare, s.submit, s.submit,
			s.cancel, s.cancel, s.resume, s.resume, s.resume, s.wait, s.wait, s.stepClock, s.deliver, s.prune, s.salvage,
		}
		for range 60 {
			time.Sleep(time.Second)
			pick(s, steps)()
			if s.salvages && s.oneIn(3) {
				s.past = append(s.past, s.rows())
			}
		}
		s.judge()
		unspent = s.unspent
	})
	return unspent
}

func pick[T any](s *story, from []T) T { return from[s.random.IntN(len(from))] }

func (s *story) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *story) stranger() money.Owner {
	return money.KeyFromSeed(money.Seed(s.digest())).Owner()
}

func (s *story) digest() (d money.Digest) {
	for i := range d {
		d[i] = byte(s.random.Uint32())
	}
	return d
}

func (s *story) gift(to money.Owner, value uint64) wallet.Receipt {
	ref := money.Ref{Expiry: s.ledger.Info().Expiry(), Digest: s.digest()}
	r := wallet.Receipt{Ref: ref, Coin: money.Coin{Payment: ref.ID(network), Output: money.Output{Owner: to, Value: value}}}
	s.unspent[r.Coin], s.receipts = true, append(s.receipts, r)
	return r
}

func (s *story) Info() client.Info { return steppedClock{s.ledger, s.behind}.Info() }

func (s *story) Submit(_ context.Context, raw []byte) (client.Result, error) {
	switch fault := s.random.IntN(7); {
	case s.calm || fault > 3:
		return s.settle(raw)
	case fault == 0: // the answer is lost
		s.settle(raw)
	case fault == 1: // the payment is late
		s.onTheWay = append(s.onTheWay, raw)
	case fault == 2 && !s.pruned: // it is admitted, and so runs to its end however late
		var p money.Payment
		ref := must(p.Decode(raw))
		if s.outcome(ref) == api.Reason_REASON_UNDECIDED && ref.Expiry <= time.Now().Add(window).Unix() && p.Verify(network, issuer) == nil {
			s.outcomes[ref], s.onTheWay = api.Reason_REASON_UNDECIDED, append(s.onTheWay, raw)
		}
	}
	return client.Result{}, errLost
}

func (s *story) settle(raw []byte) (client.Result, error) {
	result, err := s.ledger.Submit(s.t.Context(), raw)
	if result.Confirmed() {
		s.settled[must(new(money.Payment).Decode(raw)).Digest] = true
	}
	return result, err
}

func (s *story) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := s.ledger.Outcomes(ctx, refs...)
	return results, errors.Join(err, s.afterQuestion())
}

func (s *story) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	states, err := s.ledger.Coins(ctx, coins...)
	return states, errors.Join(err, s.afterQuestion())
}

// afterQuestion may make an answer out of date, or lose it.
func (s *story) afterQuestion() error {
	if s.oneIn(4) {
		s.deliver()
	}
	if !s.calm && s.oneIn(12) {
		return errLost
	}
	return nil
}

func (s *story) deliver() {
	if len(s.onTheWay) > 0 {
		i := s.random.IntN(len(s.onTheWay))
		s.settle(s.onTheWay[i])
		s.onTheWay = slices.Delete(s.onTheWay, i, i+1)
	}
}

func (s *story) deliverAll() {
	for len(s.onTheWay) > 0 {
		s.deliver()
	}
}

// believe holds the wallet to what it says of a payment.
func (s *story) believe(p wallet.Payment, err error) {
	s.t.Helper()
	if errors.Is(err, wallet.ErrPending) && errors.Is(err, wallet.ErrStale) {
		s.t.Errorf("it says both that the payment may settle, and that it was not made: %v", err)
	}
	if p.Inputs == nil {
		s.t.Log(err)
		return
	}
	digest := p.Ref().Digest
	s.t.Logf("%s %x: %s, %v", p.Kind, digest[:3], p.Result, err)
	if p.Result.Confirmed() && !s.settled[digest] {
		s.t.Errorf("%x is called confirmed, and has not settled", digest[:3])
	}
	s.rejected[digest] = s.rejected[digest] || p.Result.Answer() == api.Answer_ANSWER_REJECTED
}

func (s *story) pay() { s.believe(s.w.Pay(s.t.Context(), s, s.stranger(), 1+s.random.Uint64N(3000))) }

func (s *story) payBill() {
	if len(s.bills) == 0 || s.oneIn(2) {
		s.bills = append(s.bills, wallet.Request{Network: network, To: s.stranger(), Amount: 70, Reference: "bill", Expiry: 1 << 40})
	}
	s.believe(s.w.PayRequest(s.t.Context(), s, pick(s, s.bills)))
}

// sell is paid for a request, perhaps twice or with the wrong amount.
func (s *story) sell() {
	if len(s.requests) == 0 || s.oneIn(2) {
		s.requests = append(s.requests, must(s.w.NewRequest(fmt.Sprint(len(s.requests)), 50, time.Now().Add(time.Hour))))
	}
	s.receive(s.gift(pick(s, s.requests).To, pick(s, []uint64{50, 50, 60})))
}

func (s *story) showAgain() { s.receive(pick(s, s.receipts)) }

func (s *story) receive(r wallet.Receipt) {
	_, err := s.w.Receive(s.t.Context(), s, r)
	s.t.Logf("receipt %.6s: %v", r.Coin.Payment, err)
	if err == nil && s.taken[r.Coin] {
		s.t.Errorf("it sells a second time for coin %.6s", r.Coin.Payment)
	}
	s.taken[r.Coin] = s.taken[r.Coin] || err == nil
}

func (s *story) refund() {
	if refunds := must(refundsInFile(s.w)); len(refunds) > 0 {
		s.payRefund(pick(s, refunds).Coin)
	}
}

func (s *story) payRefund(coin money.Coin) {
	if _, known := s.refunds[coin]; !known {
		s.refunds[coin] = s.stranger()
	}
	s.believe(s.w.PayRefund(s.t.Context(), s, coin, s.refunds[coin]))
}

func (s *story) prepare() {
	validFor := pick(s, []time.Duration{0, 10 * time.Minute, 40 * time.Minute})
	order, err := s.w.PrepareRedeem(s.t.Context(), s, 100, validFor)
	if s.oneIn(2) {
		order, err = s.w.PrepareMint(s.t.Context(), s, s.w.Address(), 500, validFor)
	}
	if err == nil {
		s.orders = append(s.orders, signed(order))
	}
}

func (s *story) submit() {
	if len(s.orders) == 0 {
		s.prepare()
	} else {
		s.believe(s.w.Submit(s.t.Context(), s, pick(s, s.orders)))
	}
}

func (s *story) pending() []wallet.Payment {
	return slices.DeleteFunc(must(s.w.Payments()), func(p wallet.Payment) bool { return !p.Pending() })
}

func (s *story) cancel() {
	if pending := s.pending(); len(pending) > 0 {
		s.believe(s.w.Cancel(s.t.Context(), s, pick(s, pending).SavedAs))
	}
}

func (s *story) resume() {
	if pending := s.pending(); len(pending) > 0 {
		s.finish(pick(s, pending))
	}
}

func (s *story) finish(p wallet.Payment) {
	p, _ = wallet.ResumeOne(s.w.Wallet, s.t.Context(), s, p.Ref())
	s.believe(p, nil)
}

func (s *story) finishAll() {
	for _, p := range s.pending() {
		s.finish(p)
	}
}

func (s *story) wait() {
	time.Sleep(pick(s, []time.Duration{time.Minute, 3 * time.Minute, 15 * time.Minute}))
}

func (s *story) stepClock() {
	s.behind = pick(s, []time.Duration{0, 0, 0, 2 * time.Minute, 10 * time.Minute, time.Hour, -10 * time.Minute})
	s.t.Log("the clock is behind by ", s.behind)
}

func (s *story) prune() {
	if !s.pruned && s.oneIn(2) {
		s.deliverAll()
		s.pruned = true
		s.t.Log("outcomes are pruned from now on")
	}
}

// rows returns the store's sealed rows.
func (s *story) rows() map[string][]byte {
	rows, path := map[string][]byte{}, s.w.path+".copy"
	check(os.WriteFile(path, must(os.ReadFile(s.w.path)), 0o600))
	db := must(bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true}))
	defer db.Close()
	check(db.View(func(tx *bolt.Tx) error {
		return tx.Bucket([]byte("data")).ForEach(func(key, sealed []byte) error { rows[string(key)] = slices.Clone(sealed); return nil })
	}))
	return rows
}

// salvageOf salvages a file in which only some rows can be read.
func salvageOf(t *testing.T, rows map[string][]byte) testWallet {
	dir := t.TempDir()
	damaged, path := filepath.Join(dir, "damaged"), filepath.Join(dir, "new")
	db := must(bolt.Open(damaged, 0o600, &bolt.Options{NoSync: true}))
	check(db.Update(func(tx *bolt.Tx) error {
		data := must(tx.CreateBucket([]byte("data")))
		for key, sealed := range rows {
			check(data.Put([]byte(key), sealed))
		}
		return nil
	}))
	check(db.Close())
	store, _, err := wallet.Salvage(path, knownPhrase, damaged, network, issuer, wallet.Options{NoMirror: true})
	must(store, err).SendNoMarks()
	return adopt(t, path, store)
}

// salvage loses some rows and finds older versions of others, and then does as docs/wallet.md says.
func (s *story) salvage() {
	if len(s.past) == 0 {
		return
	}
	latest := s.rows()
	rows := maps.Clone(pick(s, s.past))
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		mustLast := key[0] == 'p'
		if s.losesPayments {
			mustLast = key[0] == 'a' || key[0] == 'c'
		}
		switch older := pick(s, s.past)[key]; {
		case !s.oneIn(3) || mustLast && (older == nil || key[0] != 'p'):
			rows[key] = latest[key]
		case mustLast || older != nil && s.oneIn(2):
			rows[key] = older
		default:
			delete(rows, key)
		}
	}
	check(s.w.Close())
	s.t.Logf("salvaging %d of %d rows", len(rows), len(latest))
	s.w, s.past, s.behind = salvageOf(s.t, rows), nil, 0
	s.finishAll()
	s.checkAndAccept()
	for _, r := range s.requests {
		must(s.w.NewRequest(r.Reference, r.Amount, time.Now().Add(time.Hour)))
	}
}

func (s *story) checkAndAccept() {
	for errors.Is(s.w.Check(s.t.Context(), s), errLost) {
	}
	check(s.w.Accept())
}

// judge ends the faults, lets the wallet finish, and compares its books with what has happened.
func (s *story) judge() {
	t := s.t
	s.calm, s.behind = true, 0
	s.deliverAll()
	time.Sleep(2 * window) // for payments that a fast clock made too early
	s.finishAll()
	if err := s.w.Check(t.Context(), s); err != nil && !s.salvages {
		t.Error("there is no other copy, and yet: ", err)
	}
	s.checkAndAccept()
	for _, r := range s.receipts {
		s.receive(r)
	}
	for _, bill := range s.bills {
		s.believe(s.w.PayRequest(t.Context(), s, bill))
	}
	for _, r := range must(refundsInFile(s.w)) {
		s.payRefund(r.Coin)
	}
	for range 2 {
		time.Sleep(time.Hour)
		s.checkAndAccept()
		s.finishAll()
	}
	s.checkAndAccept()

	for _, p := range must(s.w.Payments()) {
		s.believe(p, nil)
	}
	for digest, said := range s.rejected {
		if said && s.settled[digest] {
			t.Errorf("%x was called rejected, and has settled", digest[:3])
		}
	}
	for _, bill := range s.bills {
		if paid := heldBy(s.ledger, bill.To); paid > bill.Amount || paid == 0 && !s.salvages {
			t.Errorf("a request for %d was paid %d", bill.Amount, paid)
		}
	}
	for coin, payer := range s.refunds {
		if paid := heldBy(s.ledger, payer); paid > coin.Value || paid == 0 && !s.salvages || paid > 0 && s.taken[coin] {
			t.Errorf("%d was refunded for coin %.6s of %d (a sale: %t)", paid, coin.Payment, coin.Value, s.taken[coin])
		}
	}
	held := heldBy(s.ledger, s.w.Address())
	for _, r := range s.requests {
		held += heldBy(s.ledger, r.To)
	}
	if b := must(s.w.Balance()); b.Pending != 0 || b.Reserved != 0 || b.Spendable > held || b.Spendable < held && !s.losesPayments {
		t.Errorf("the cluster holds %d for the wallet, which has %+v", held, b)
	}
}
