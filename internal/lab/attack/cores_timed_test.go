//go:build timed && (long || race)

package attack

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
)

// A provider that is limited to one call a second sends requests that are dear to decode.
func TestLimitedProviderCannotFillTheCores(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	key := money.GenerateKey()
	coins := r.mint(key.Owner(), 3000, 1)
	honest := r.http("")
	pay := func() (waits []time.Duration, failed int) {
		var mu sync.Mutex
		var all sync.WaitGroup
		for range 500 {
			p := r.payment(coins[:1], coins[0].Output)
			coins = coins[1:]
			p.Sign(key)
			all.Go(func() {
				began := time.Now()
				answer := r.post(honest, "Submit", "application/proto", append(binary.AppendUvarint([]byte{0x0a}, uint64(len(p.Encode()))), p.Encode()...))
				mu.Lock()
				defer mu.Unlock()
				if waits = append(waits, time.Since(began)); !bytes.Contains([]byte(answer), []byte("\x08\x01")) {
					failed++
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
		slices.Sort(waits)
		return
	}
	began, before := time.Now(), r.Usage(validatorB)
	waits, failed := pay()
	quiet := r.Usage(validatorB)
	quietCores := (quiet.CPU - before.CPU).Seconds() / time.Since(began).Seconds()
	t.Logf("quiet: p50 %v, p99 %v, not confirmed %d of 500; validator %d MB", waits[250], waits[495], failed, r.Usage(validatorB).ResidentBytes/1e6)
	for _, kind := range []string{"proto", "json"} {
		hostile := r.http(r.provider("hostile-"+kind, 1))
		bomb := bytes.Repeat([]byte{0x0a, 0}, 1<<19)
		if kind == "json" {
			bomb = []byte(`{"coins":[` + string(bytes.Repeat([]byte("{},"), 349000)) + "{}]}")
		}
		t.Log(r.post(hostile, "Coins", "application/"+kind, bomb))
		ctx, stop := context.WithCancel(t.Context())
		var requests, peak atomic.Int64
		var flood sync.WaitGroup
		began, before := time.Now(), r.Usage(validatorB).CPU
		for range 48 {
			flood.Go(func() {
				for ctx.Err() == nil {
					r.postUntil(ctx, hostile, "Coins", "application/"+kind, bomb)
					requests.Add(1)
					peak.Store(max(peak.Load(), r.Usage(validatorB).ResidentBytes))
				}
			})
		}
		time.Sleep(time.Second)
		waits, failed = pay()
		stop()
		flood.Wait()
		cores := (r.Usage(validatorB).CPU - before).Seconds() / time.Since(began).Seconds()
		t.Logf("%s: %d requests; %.2f cores, against %.2f when quiet; peak %d MB; honest p50 %v, p99 %v, not confirmed %d of 500",
			kind, requests.Load(), cores, quietCores, peak.Load()/1e6, waits[250], waits[495], failed)
		if cores > quietCores+0.25 || peak.Load() > quiet.ResidentBytes+250e6 || failed > 0 {
			t.Errorf("the flood of %s cost over a quarter of a core, over 250 MB or an honest payment", kind)
		}
	}
}
