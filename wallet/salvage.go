package wallet

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// Salvage makes a new store from all that can still be read of a damaged store or mirror,
// which it leaves as it is. options.Mirror, if set, names a new mirror. For a mirror it returns
// how many records are lost before the last that it found; nothing shows whether any followed that.
//
// What is lost may include payments and receipts, so every wallet is left stale. Call
// [Wallet.Resume] and [Wallet.Check], and then [Wallet.Accept]. A coin whose record is lost
// comes back if its receipt is shown again.
func Salvage(path, phrase, damaged string, network money.Network, issuer money.Owner, options Options) (_ *Store, lostRecords uint64, _ error) {
	seed, err := seedOf(phrase)
	if err := errors.Join(err, checkNewMirror(options.Mirror)); err != nil {
		return nil, 0, err
	}
	rows, lostRecords, err := kv.Salvage(damaged, seed.fileKeys())
	if err != nil {
		return nil, 0, err
	}
	s, err := create(path, phrase, options, func(tx *kv.Tx) {
		save(tx, []byte{genesisTable}, genesis{network, issuer}) // unless the file has its own
		coins := map[string][]money.Coin{DefaultOwner: nil}
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			name, _, owned := strings.Cut(key[1:], "\x00")
			if _, seen := coins[name]; owned && !seen {
				coins[name] = nil
			}
			switch key[0] {
			case spendableTable, missingTable:
				coins[name] = append(coins[name], must(money.DecodeCoin(rows[key])))
			case balanceTable, pendingTable: // these are worked out afresh
			default:
				tx.Set([]byte(key), rows[key])
			}
		}
		for name, listed := range coins {
			w := &Wallet{name: name, key: seed.key("owner", name)}
			w.rebuild(account{tx, name}, listed)
		}
	})
	return s, lostRecords, err
}

// rebuild works out an account's spendable coins and balance from its other tables. Any coin that
// is named anywhere is spendable, unless a payment has spent or reserved it.
func (w *Wallet) rebuild(a account, coins []money.Coin) {
	o, _ := a.owner()
	a.setOwner(o)
	entered, taken := make(map[money.Coin]bool), make(map[money.Coin]bool)
	for _, e := range decodeAll[entry](a.tx.Ascend(a.key(coinTable), nil)) {
		coin := must(money.DecodeCoin(e.Coin))
		coins, entered[coin] = append(coins, coin), true
		if e.Reference != "" {
			a.recoverRequest(e, coin)
		}
	}
	for _, s := range decodeAll[saved](a.tx.Ascend(a.key(paymentTable), nil)) {
		p := s.decode()
		coins = append(coins, valued(p.Inputs)...)
		if s.Reason.Answer() == api.Answer_ANSWER_CONFIRMED {
			coins = append(coins, valued(w.ownOutputs(p.Payment))...)
		}
		for _, coin := range p.Inputs {
			taken[coin] = taken[coin] || s.mayHavePaid()
		}
		a.setPayment(s)
	}
	for _, coin := range coins {
		_, requested := a.request(coin.Owner)
		if !requested && coin.Owner != w.Address() {
			continue // its key cannot be derived until the same request is made again
		}
		if !entered[coin] {
			entered[coin] = true
			save(a.tx, a.coinKey(coin, 0), entry{Coin: coin.Append(nil)})
		}
		if !taken[coin] {
			taken[coin] = true
			a.put(spendableTable, coin)
		}
	}
	a.adjust(func(b *Balance) { b.Stale = Salvaged })
}

// recoverRequest makes a request agree with the entry of a coin that was sent to it. If the
// request is lost it is made again, expired, since the coin's key comes from its reference.
func (a account) recoverRequest(e entry, coin money.Coin) {
	r, found := a.request(coin.Owner)
	if !found {
		var g genesis
		load(a.tx, []byte{genesisTable}, &g)
		r = Request{Network: g.Network, To: coin.Owner, Amount: coin.Value, Reference: e.Reference}
	}
	if e.Mismatch == "" {
		r.Amount, r.PaidBy = coin.Value, coin.Payment
	}
	a.setRequest(r)
}
