package service

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/wallet"
)

func (b *testBank) control(in *walletapi.SetControlsRequest) *walletapi.Controls {
	return must(ask[walletapi.SetControlsResponse](b, "SetControls", in)).Controls
}

func TestAFrozenOwnerBeginsNoPaymentAndKeepsItsKeys(t *testing.T) {
	b, _ := newCountry(t).newBank("bank")
	must(b.serve().pay("before", payee.String(), 1))
	b.control(&walletapi.SetControlsRequest{Owner: wallet.DefaultOwner, Frozen: new(true)})
	if c := b.control(&walletapi.SetControlsRequest{Owner: wallet.DefaultOwner, MaxHolding: new(uint64(5))}); !c.Frozen {
		t.Error("setting a limit has thawed the owner")
	}
	b.stop()
	_, paying := b.serve().pay("tea", payee.String(), 5)
	_, listing := ask[walletapi.PayListResponse](b, "PayList", &walletapi.PayListRequest{Owner: wallet.DefaultOwner, Key: "may", Payees: []*walletapi.Payee{{To: payee.String(), Amount: 1}}})
	for _, err := range []error{paying, listing} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("a frozen owner's call gives %v", err)
		}
	}
	if !must(b.pay("before", payee.String(), 1)).Payment.Repeated || b.holds(wallet.DefaultOwner) != 999_999 {
		t.Errorf("a repeat is not known, or the owner has %d", b.holds(wallet.DefaultOwner))
	}
	b.control(&walletapi.SetControlsRequest{Owner: wallet.DefaultOwner, Frozen: new(false)})
	must(b.pay("tea", payee.String(), 5))
}

func TestAReceiptOverTheLimitWaitsUntilThereIsRoomOrItIsReturned(t *testing.T) {
	c := newCountry(t)
	payer, back := c.newBank("payer", "returns")
	bank, ann := c.newBank("bank", "ann")
	bank.serve().control(&walletapi.SetControlsRequest{Owner: "ann", MaxHolding: new(uint64(10))})
	payer.serve().payList("may", slices.Repeat(ann, 12)...)
	c.await("ten are delivered", func() bool { return len(payer.waiting("")) <= 2 })
	large := must(payer.pay("large", ann[0], 500)).Payment.Receipt
	_, taking := ask[walletapi.ReceiveResponse](bank, "Receive", &walletapi.ReceiveRequest{Owner: "ann", Key: "large", Receipt: large})
	_, asking := ask[walletapi.MakeRequestResponse](bank, "MakeRequest", &walletapi.MakeRequestRequest{Owner: "ann", Reference: "tea", Amount: 1})
	if connect.CodeOf(taking) != connect.CodeFailedPrecondition || connect.CodeOf(asking) != connect.CodeFailedPrecondition || bank.holds("ann") != 10 {
		t.Fatalf("ann has %d, after %v and %v", bank.holds("ann"), taking, asking)
	}
	refused := must(ask[walletapi.ReceiveResponse](bank, "Receive", &walletapi.ReceiveRequest{Owner: "ann", Key: "large", Receipt: large, Refuse: true}))
	for _, key := range []string{"back", "back again"} {
		must(ask[walletapi.RefundResponse](bank, "Refund", &walletapi.RefundRequest{Owner: "ann", Key: key, Coin: refused.Coin, To: back[0]}))
	}
	bank.control(&walletapi.SetControlsRequest{Owner: "ann", Unlimited: true})
	c.await("nothing is waiting", func() bool { return len(payer.waiting(""))+len(bank.waiting("")) == 0 })
	if refused.Verdict != walletapi.Verdict_VERDICT_MISMATCH || bank.holds("ann") != 12 || payer.holds("returns") != 500 {
		t.Errorf("ann has %d, and %d came back, after %v", bank.holds("ann"), payer.holds("returns"), refused)
	}
}

func TestTheBooksAddUpAtEveryCutOffWhilePaymentsGoOn(t *testing.T) {
	c := newCountry(t)
	b, owners := c.newBank("bank", "ann", "bob")
	_, far := c.newBank("dead", "cy")
	b.serve()
	cut := func(n int) *walletapi.CutOffResponse {
		return must(ask[walletapi.CutOffResponse](b, "CutOff", &walletapi.CutOffRequest{Name: fmt.Sprint("day ", n)}))
	}
	cutOffs := []*walletapi.CutOffResponse{cut(0)}
	var paying sync.WaitGroup
	for i, to := range append(owners, far[0], must(ask[walletapi.GetOwnerResponse](b, "GetOwner", &walletapi.GetOwnerRequest{Owner: wallet.DefaultOwner})).Owner.FullAddress) {
		paying.Go(func() {
			for n := range 15 {
				must(b.pay(fmt.Sprint(i, " ", n), to, 7))
			}
		})
	}
	for range 60 {
		cutOffs = append(cutOffs, cut(len(cutOffs)))
	}
	paying.Wait()
	for n, first := range append(cutOffs, cut(len(cutOffs))) {
		var total uint64
		for _, sum := range cut(n).InTransit {
			total += sum.Amount
		}
		for _, balance := range must(ask[walletapi.ClosingBalancesResponse](b, "ClosingBalances", &walletapi.ClosingBalancesRequest{CutOff: fmt.Sprint("day ", n)})).Balances {
			total += balance.Held
		}
		if again := cut(n); total != 1_000_000 || again.Cursor != first.Cursor || !again.Repeated || first.Repeated {
			t.Errorf("cut-off %d adds up to %d; it was %v, and is %v", n, total, first, again)
		}
	}
}
