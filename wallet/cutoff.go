package wallet

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A cut-off is a place in the feed. Each line has its owner's balance, so the balances as of that place can be read at any later time, while payments go on.
// Only what was in transit must be saved, since deliveries leave no line.

// cutOffRow is a row of cutOffTable.
type cutOffRow struct {
	Cursor    string               `json:"cursor,omitempty"`
	Time      time.Time            `json:"time"`
	InTransit map[string]inTransit `json:"in_transit,omitempty"` // by destination
}

type inTransit struct {
	Receipts int64  `json:"receipts"`
	Amount   uint64 `json:"amount"`
}

func cutOffKey(name string) []byte { return append([]byte{cutOffTable}, normalName(name)...) }

// cutOffIn describes the moment that a transaction sees.
func (s *Store) cutOffIn(tx *kv.Tx) cutOffRow {
	c := cutOffRow{Time: time.Now(), InTransit: make(map[string]inTransit)}
	if last, found := readLine(tx, binary.BigEndian.Uint64(tx.Get([]byte{countTable}))); found {
		c.Cursor = last.linePlace.String()
	}
	for _, table := range []byte{parcelTable, deliveryTable} {
		for key, text := range tx.Ascend([]byte{table}, nil) {
			row := waitingIn(table, text)
			for _, r := range s.account(tx, ownerInKey(key)).settledIn(row) {
				// One of the store's own owners may have the coin, while its payer has yet to be told.
				if payee := tx.Get(addressKey(r.Coin.Owner)); payee == nil || !s.account(tx, string(payee)).hasHeld(r) {
					sum := c.InTransit[row.Provider]
					c.InTransit[row.Provider] = inTransit{sum.Receipts + 1, sum.Amount + r.Coin.Value}
				}
			}
		}
	}
	return c
}

func (a account) hasHeld(r Receipt) bool {
	_, isOwnPayment := a.payment(r.Ref)
	_, isRequested := a.request(r.Coin.Owner)
	return a.knows(r.Coin, r.Ref.Expiry) || isOwnPayment && !isRequested
}

func (h handler) cutOff(ctx context.Context, in *walletapi.CutOffRequest) (*walletapi.CutOffResponse, error) {
	if err := checkName("a cut-off's name", normalName(in.Name)); err != nil {
		return nil, err
	}
	var c cutOffRow
	var repeated bool
	s, key := h.store, cutOffKey(in.Name)
	s.tryLook(ctx, h.cluster) // or a running twin would close books that lack the other's payments

	err := s.db.View(func(tx *kv.Tx) error { // which can be long, and so must hold up no change
		if repeated = load(tx, key, &c); !repeated {
			c = s.cutOffIn(tx)
			return s.account(tx, DefaultOwner).mayPay() // a stale store may have lost a cut-off of this name
		}
		return nil
	})
	if err == nil && !repeated {
		err = s.db.Update(func(tx *kv.Tx) error {
			var first cutOffRow
			if repeated = load(tx, key, &first); repeated {
				c = first
			} else {
				save(tx, key, c)
			}
			return nil
		})
	}
	if w, unread := s.Wallet(DefaultOwner); err == nil && unread == nil && !repeated { // a bank must be able to close its books in an outage
		w.tryTurn(ctx, h.cluster)
	}
	out := &walletapi.CutOffResponse{Cursor: c.Cursor, Time: stampOf(c.Time), Repeated: repeated}
	for _, destination := range slices.Sorted(maps.Keys(c.InTransit)) {
		sum := c.InTransit[destination]
		out.InTransit = append(out.InTransit, &walletapi.InTransit{Destination: destination, Receipts: sum.Receipts, Amount: sum.Amount})
	}
	return out, err
}

func (h handler) closingBalances(_ context.Context, in *walletapi.ClosingBalancesRequest) (*walletapi.ClosingBalancesResponse, error) {
	out := new(walletapi.ClosingBalancesResponse)
	return out, h.store.db.View(func(tx *kv.Tx) (err error) {
		var c cutOffRow
		var last line
		if !load(tx, cutOffKey(in.CutOff), &c) {
			return notFound(fmt.Errorf("there has been no cut-off %.200q", in.CutOff))
		} else if c.Cursor != "" {
			last, err = lineAt(tx, c.Cursor)
		}
		for key := range tx.Ascend([]byte{ownerTable}, append([]byte(in.After), 1)) {
			if err != nil || len(out.Balances) == MaxLines {
				break
			}
			a := h.store.account(tx, ownerInKey(key))
			out.Balances = append(out.Balances, &walletapi.ClosingBalance{Owner: a.name, Held: a.heldAt(last.number)})
		}
		return err
	})
}

// heldAt returns what the account held once the feed had so many lines.
func (a account) heldAt(lines uint64) uint64 {
	for next := a.totals().last.number; next != 0; {
		l, _ := readLine(a.tx, next)
		if l.number <= lines {
			return l.balance
		}
		if next = l.before; l.dayBefore > lines { // so the rest of its day is later too
			next = l.dayBefore
		}
	}
	return 0
}
