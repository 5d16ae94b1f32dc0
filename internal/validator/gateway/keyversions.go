package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// This file has the rule that applies once the coin key has been replaced.

// oldKeyGrace is how long, beyond an admission window, payments may still make coins under a replaced key.
// It lets those that were signed already settle, and leaves time to restart the programs that read Info only once.
const oldKeyGrace = time.Hour

// keyChanges notes when this process first knew each version of the coin key to be in use.
type keyChanges struct {
	mu    sync.Mutex
	since []time.Time // from version 1
}

// oldestAllowed returns the least version that a new coin may have.
func (k *keyChanges) oldestAllowed(t *protocol.Topology, window time.Duration, now time.Time) (version uint8) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.since) < len(t.CoinKeys) {
		k.since = append(k.since, now)
	}
	k.since = k.since[:len(t.CoinKeys)]
	for _, since := range k.since {
		if t.Level >= release.Guards && now.Sub(since) > window+oldKeyGrace {
			version++
		}
	}
	return version
}

func (g *Gateway) oldestKeyVersion() uint8 {
	return g.keyChanges.oldestAllowed(&g.config.Cluster.Map().Topology, g.admissionWindow(), time.Now())
}

// watchCoinKeys lets the grace run at a validator that gets no payments, until ctx ends.
func (g *Gateway) watchCoinKeys(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, time.Minute) {
		g.oldestKeyVersion()
	}
}

// usesReplacedKey reports whether a payment could still settle, and would make a coin whose value the thief of an old key can read.
// An order or a reservation fixes its outputs long before it is sent, and nothing could take its place, so those are let through.
func usesReplacedKey(p *money.Payment, oldestAllowed uint8, now time.Time) bool {
	const clockError = time.Minute // by which the agreed time may trail ours
	return oldestAllowed > 0 && p.Kind == money.Transfer && len(p.Consents) == 0 && !mayBeMark(p) && p.Expiry >= now.Add(-clockError).Unix() &&
		slices.ContainsFunc(p.Outputs, func(o money.Output) bool { return o.KeyVersion < oldestAllowed })
}

// mayBeMark reports whether a payment only passes on one unit under the version that it had, which shows a thief no new amount.
// Wallets' marks do, and their bytes can never change.
func mayBeMark(p *money.Payment) bool {
	return len(p.Inputs) == 1 && len(p.Outputs) == 1 && p.Outputs[0] == p.Inputs[0].Output && p.Outputs[0].Value == 1
}
