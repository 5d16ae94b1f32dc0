package wallet

import (
	"context"
	"fmt"
	"math"
	"time"

	"kestrel.example/kestrel/money"
)

// RefundSale is [Wallet.Pay] for paying back some of a request that was paid, or its whole amount for 0. The refunds of one
// sale never add up to more than it. Each call pays anew unless it has a key. A coin does not say who sent it, so ask the payer for an address.
func (w *Wallet) RefundSale(ctx context.Context, c Cluster, reference string, amount uint64, to money.Owner, options ...PayOption) (Payment, error) {
	sale, err := w.Request(reference)
	if err != nil {
		return Payment{}, w.doubtAbsence(ctx, c, err, time.Time{})
	}
	if amount == 0 {
		amount = sale.Amount
	}
	t := terms{Kind: money.Transfer, To: to, Amount: amount, Sale: reference}
	return w.payOnce(ctx, c, t, math.MaxInt64, w.checkRefund(ctx, c, saleDebt{sale.To, amount}, t, options), options)
}

// A saleDebt is the [debt] for one refund of a sale. It is never a repeat by itself.
type saleDebt struct {
	request money.Owner
	amount  uint64
}

func (saleDebt) latest(account) (saved, terms, bool) { return saved{}, terms{}, false }

func (d saleDebt) paidIn(a account) (money.ID, Request) {
	sale, _ := a.request(d.request)
	return sale.PaidBy, sale
}

func (d saleDebt) checkUnpaid(a account, c Cluster) error {
	sale, _ := a.request(d.request)
	if !sale.Paid() {
		return fmt.Errorf("the request %q has not been paid, so there is nothing to refund", sale.Reference)
	}
	left := sale.Amount
	for _, ref := range decodeAll[money.Ref](a.tx.Ascend(a.key(saleTable, d.request.Append(nil)), nil)) {
		s, found := a.payment(ref)
		if !found {
			return errLostBySalvage
		} else if s.mayHavePaid() {
			left -= min(left, s.decode().Outputs[0].Value)
		}
	}
	if a.history(c.Info()).mayLackSince(sale.Made) || sale.Doubtful {
		return errLostHistory
	}
	if d.amount > left {
		return fmt.Errorf("only %d of the %d that was paid for %q is left to refund", left, sale.Amount, sale.Reference)
	}
	return nil
}

func (d saleDebt) note(a account, ref money.Ref) []byte {
	row := a.key(saleTable, d.request.Append(nil), ref.Digest[:])
	save(a.tx, row, ref)
	return row
}
