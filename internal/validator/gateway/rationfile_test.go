package gateway

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

func TestARestartGrantsNoFreshRation(t *testing.T) {
	first := newRig(t)
	first.limit(0, 1000)
	payInOneLife := func(coins int, want api.Reason) {
		t.Helper()
		l, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
		r := &rig{TB: t, Gateway: New(first.config), cluster: first.cluster, core: first.core, url: "https://" + l.Addr().String()}
		r.nonce.Store(first.nonce.Add(100))
		ctx, stop := context.WithCancel(t.Context())
		go func() { served <- r.Serve(ctx, l) }()
		got := r.streamAll([][]byte{r.split(coins, 1<<32).Encode()})[0]
		stop()
		if err := <-served; err != nil || got != want {
			t.Fatalf("%d coins got %v, and not %v; the gateway ended with %v", coins, got, want, err)
		}
	}
	payInOneLife(450, api.Reason_REASON_SETTLED)
	payInOneLife(450, api.Reason_REASON_RATE_LIMITED)
	payInOneLife(250, api.Reason_REASON_SETTLED)
	payInOneLife(250, api.Reason_REASON_RATE_LIMITED)
	must(0, os.WriteFile(first.rationsPath(), []byte("{"), 0o600))
	payInOneLife(450, api.Reason_REASON_SETTLED)
}

func TestARationIsEarnedWhileItsValidatorIsDown(t *testing.T) {
	now := time.Now()
	for ago, want := range map[time.Duration]float64{-time.Hour: 200, 12 * time.Hour: 700, 48 * time.Hour: 1000} {
		r := &newAccount("").ration
		r.set(1000, now)
		if r.resume(rationUse{800, now.Add(-ago)}, now); r.coins.Balance(now) != want {
			t.Errorf("after %s, %v coins are left", ago, r.coins.Balance(now))
		}
	}
}
