//go:build long || tooling

package gateway

import (
	"context"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

func TestAProviderPaysForWhatItCosts(t *testing.T) {
	pay := func(r *rig, raw []byte) { must(submit(r.Context(), r.provider(), raw)) }
	ask := func(r *rig, expiry int64) {
		must(r.provider().Outcomes(r.Context(), connect.NewRequest(&api.OutcomesRequest{Refs: []*api.Ref{api.NewRef(money.Ref{Expiry: expiry})}})))
	}
	for name, c := range map[string]struct {
		price float64
		do    func(*rig)
	}{
		"a purchase":      {1, func(r *rig) { pay(r, r.payment().Encode()) }},
		"1,024 new coins": {84, func(r *rig) { pay(r, r.split(1024, 100).Encode()) }},
		"a bad signature": {3, func(r *rig) { pay(r, forged(r.payment())) }},
		"a rejection":     {3, func(r *rig) { r.core.rejects = true; pay(r, r.payment().Encode()) }},
		"seven retries":   {8, func(r *rig) { r.core.retries = 7; pay(r, r.payment().Encode()) }},
		"a new outcome":   {1, func(r *rig) { ask(r, time.Now().Unix()+100) }},
		"an old outcome":  {5, func(r *rig) { ask(r, 1000) }},
		"an old payment": {5, func(r *rig) {
			p := r.payment()
			p.Expiry, p.Signatures = 1000, nil
			p.Sign(payer)
			pay(r, p.Encode())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.limit(1000, 0)
			must(r.provider().Info(t.Context(), connect.NewRequest(&api.InfoRequest{})))
			a, future := r.account(), time.Now().Add(time.Hour)
			a.SetLimit(1000, future) // nothing is refilled or forgotten before then
			r.queue.ChargeTraffic(a.Account, 0, future)
			oldWork, oldTraffic, oldShare := r.queue.Spent(a.Account) // a late frame of the first call may have come between those two
			c.do(r)
			work, traffic, share := r.queue.Spent(a.Account)
			work, traffic, share = work-oldWork, traffic-oldTraffic, share-oldShare
			if math.Floor(work) != c.price || traffic <= intake.ConnectionPrice || math.Abs(share-work-traffic) > 0.01 {
				t.Errorf("its limit paid %.2f for work and %.2f for traffic, and its share %.2f; want %v for work", work, traffic, share, c.price)
			}
		})
	}
}

func TestOneProvidersDustLeavesAnothersPayrollAlone(t *testing.T) {
	r := newRig(t)
	r.limit(0, 1000)
	for coins := 1024; coins > 0; coins /= 2 {
		for r.streamAll([][]byte{r.split(coins, 5).Encode()})[0] == api.Reason_REASON_SETTLED && coins > 1+freeCoins {
		}
	}
	path := r.cluster.CredentialPath(protocol.Provider, "bank")
	r.issue("bank", path)
	r.callers.reload()
	bank := apiconnect.NewProviderServiceClient(r.httpClient(must(r.cluster.Credential(protocol.Provider, path))), r.url)
	payroll, purchase := must(submit(t.Context(), bank, r.split(1024, 5).Encode())), must(submit(t.Context(), r.provider(), r.split(3, 1).Encode()))
	if payroll.Reason != api.Reason_REASON_SETTLED || purchase.Reason != api.Reason_REASON_SETTLED || r.account().ration.report() > 1000 {
		t.Errorf("another's payroll got %v, and its own purchase %v", payroll.Reason, purchase.Reason)
	}
}

func TestALimitedProviderIsReadNoFasterThanItPays(t *testing.T) {
	r := newRig(t)
	r.limit(1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for client, read := r.provider(), 0; ; read++ {
		if _, err := submit(ctx, client, make([]byte, api.MaxRequestBytes-10)); err != nil {
			break
		} else if read == 2 {
			t.Fatal("three requests of the largest size were read")
		}
	}
	a := r.account()
	r.chargeTraffic(a, intake.TrafficBurst) // in case this machine was too slow to spend it
	if _, err := submit(t.Context(), r.provider(), nil); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("a new connection got %v", err)
	}
}
