//go:build long

package attack

import (
	crand "crypto/rand"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A shard loses its majority. A wallet that owns no money, at a provider that is limited to 200 payments a second,
// spends a coin that it made up, at that shard. The outputs stay staged at the other shard. It then signs two spends of
// them a second, and sends each once. The test uses the coin key to tell which coin is where; a wallet learns it from "shard stalled".
func TestRivalsOfAPaymentInDoubtCostNothingOnceTheyStopComing(t *testing.T) {
	const away, outputs = 1, 1000
	seconds := knob("SECS", 60)
	r := start(t, cluster.Plan{Layout: small}, wan.Reference)
	hasher := must(r.Config.CoinKeys(protocol.Node{Role: protocol.Validator})).NewHasher()
	isAway := func(c money.Coin) bool { return small.ShardOf(new(must(hasher.Hash(&c)))) == away }
	evil, honest := money.GenerateKey(), money.GenerateKey()
	spare := slices.DeleteFunc(r.mint(honest.Owner(), 1000, 100), isAway)
	hostile := r.connect(protocol.Provider, r.provider("hostile", 200), 1)
	sendOnce := func(p *money.Payment) {
		ok(hostile.Send(client.Request{Payment: p.Encode(), Deadline: time.Now().Add(400 * time.Millisecond), Done: func(client.Result) {}}))
	}
	elsewhere := func(key money.PrivateKey, inputs []money.Coin, value uint64) *money.Payment {
		for {
			p := r.payment(inputs, money.Output{Owner: key.Owner(), Value: value})
			if !isAway(p.Coin(p.ID(), 0)) {
				p.Sign(key)
				return p
			}
		}
	}
	ghost := money.Coin{Output: money.Output{Owner: evil.Owner(), Value: outputs}}
	for !isAway(ghost) {
		crand.Read(ghost.Payment[:])
	}
	parent := r.payment([]money.Coin{ghost}, slices.Repeat([]money.Output{{Owner: evil.Owner(), Value: 1}}, outputs)...)
	var staged []money.Coin
	for i, id := 0, parent.Sign(evil); i < outputs; i++ {
		staged = append(staged, parent.Coin(id, i))
	}
	staged = slices.DeleteFunc(staged, isAway)
	inDoubt := func() (payments int) {
		for _, report := range r.Reports(t.Context()) {
			if c := report.Coordinator; c != nil {
				payments = max(payments, c.InDoubt)
			}
		}
		return payments
	}
	payHonestly := func() (wait time.Duration) {
		began := time.Now()
		r.submit(elsewhere(honest, spare[:1], 100), 10*time.Second)
		spare = spare[1:]
		return time.Since(began).Round(time.Millisecond)
	}

	var victims []protocol.Node
	for site := range protocol.Site(protocol.Majority) {
		victims = append(victims, protocol.Node{Role: protocol.Shard, Group: away, Site: site})
	}
	r.Kill(victims...)
	sendOnce(parent)
	time.Sleep(2 * time.Second)
	for range knob("RIVALS", 2) * seconds {
		sendOnce(elsewhere(evil, staged, uint64(len(staged))))
		time.Sleep(time.Second / time.Duration(knob("RIVALS", 2)))
	}
	time.Sleep(15 * time.Second)

	coordinators := small.Nodes(protocol.Coordinator)
	before, began := r.Usage(coordinators...), time.Now()
	var waits []time.Duration
	for range 10 {
		waits = append(waits, payHonestly())
		time.Sleep(time.Second)
	}
	after := r.Usage(coordinators...)
	t.Logf("from 15 s after the last rival, for %v: usage went from %+v to %+v; other payments waited %v", time.Since(began), before, after, waits)
	if left := inDoubt(); left > 20 {
		t.Errorf("%d payments are still being retried", left)
	}

	ok(r.Restart(victims...))
	for began = time.Now(); inDoubt() > 0 && time.Since(began) < 90*time.Second; {
		time.Sleep(time.Second)
	}
	if t.Logf("doubt ended %v after the shard's replicas restarted", time.Since(began)); time.Since(began) > 30*time.Second {
		t.Error("that is more than 30 s")
	}
}
