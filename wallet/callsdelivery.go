package wallet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// This file has the parts of the service's calls that concern the delivery of receipts.

// routable returns an option that refuses a new payment to a provider that the service cannot find. A repeat still gets its first answer.
func (h handler) routable(ctx context.Context, payees ...Payee) PayOption {
	names := mapAll(payees, func(p Payee) string { return p.Provider })
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" || h.FindsProvider == nil })
	refusals := make([]error, len(names))
	forEach(maxParallel, places(len(names)), func(i int) error {
		if found, err := h.FindsProvider(ctx, names[i]); err != nil {
			refusals[i] = passing(fmt.Errorf("the directory of providers cannot be read now: %v", err))
		} else if !found {
			refusals[i] = fmt.Errorf("the directory does not say where the provider %q takes receipts: check the name, or pay the address without it and hand the receipt over yourself", names[i])
		}
		return nil
	})
	return func(o *payOptions) { o.unroutable = cmp.Or(refusals...) }
}

// payResponse says that a receipt is being delivered only if the store has it for that.
func payResponse(p Payment, delivers bool, options []PayOption) *walletapi.PayResponse {
	delivers = delivers && gatherOptions(options).unroutable == nil
	return &walletapi.PayResponse{Payment: paymentMessage(p), Delivering: delivers && stateOf(p.Result.Reason) != walletapi.State_STATE_REJECTED}
}

var errTakesNoDeliveries = errors.New("this service takes no receipts from other providers: start it with --receipts-listen, and have the operator publish that address")

func (h handler) ownerMessage(w *Wallet) *walletapi.Owner {
	m := &walletapi.Owner{Name: w.name, Address: w.Address().String()}
	if h.Provider != "" {
		m.FullAddress = FullAddress(w.Address(), h.Provider)
	}
	return m
}

// listDeliveries goes through the receipts for providers, and then those for URLs. Its cursor is the key of the next row.
func (h handler) listDeliveries(_ context.Context, in *walletapi.ListDeliveriesRequest) (*walletapi.ListDeliveriesResponse, error) {
	from, err := base64.RawURLEncoding.DecodeString(in.Cursor)
	if err != nil || len(from) > 0 && from[0] != parcelTable && from[0] != deliveryTable {
		return nil, invalid(errors.New("that is not a cursor: give one exactly as it was returned, or none"))
	}
	out := new(walletapi.ListDeliveriesResponse)
	return out, h.store.db.View(func(tx *kv.Tx) error {
		for _, table := range []byte{parcelTable, deliveryTable} {
			if len(from) > 0 && from[0] != table {
				continue
			}
			for key, text := range tx.Ascend([]byte{table}, bytes.TrimPrefix(from, []byte{table})) {
				if len(out.Deliveries) >= MaxLines {
					out.Next = base64.RawURLEncoding.EncodeToString(key)
					return nil
				}
				switch a, row := h.store.account(tx, ownerInKey(key)), waitingIn(table, text); {
				case in.Destination != "" && in.Destination != row.Provider:
				case !in.CountOnly:
					out.Deliveries = append(out.Deliveries, a.deliveryMessages(row)...)
				case len(a.pending(row.Ref.Digest[:])) == 0:
					out.Count += int64(len(row.Outputs))
				}
			}
			from = nil
		}
		return nil
	})
}

// waitingIn reads a row of either table. A URL stands in the place of the provider.
func waitingIn(table byte, text []byte) (row parcelRow) {
	if table == parcelTable {
		decodeRow(text, &row)
		return row
	}
	var d delivery
	decodeRow(text, &d)
	return parcelRow{d.URL, d.Ref, []int{0}}
}

func (a account) deliveryMessages(row parcelRow) []*walletapi.Delivery {
	s, _ := a.payment(row.Ref)
	return mapAll(a.settledIn(row), func(r Receipt) *walletapi.Delivery {
		return &walletapi.Delivery{Owner: a.name, Destination: row.Provider, Receipt: r.String(), Amount: r.Coin.Value, To: r.Coin.Owner.String(), Saved: stampOf(s.Time)}
	})
}
