package gateway

import (
	"cmp"
	"math/bits"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// Each coin takes memory in a shard until it is spent, whatever it is worth. So the coins that a
// provider adds in bulk, which the commands and metrics call dust, are rationed by the day.
const (
	// freeCoins is how many more coins than it spends any payment may make: enough for change and a fee.
	freeCoins = 2
	// dustShare is the part of the shards' room that a provider may by default fill
	// with dust in a day, at all validators together.
	dustShare = 16
	// bytesPerCoin is what a coin takes of a shard's memory limit, rounded well up.
	bytesPerCoin = 64
	// assumedShardBytes stands in for the memory limit of shards that have none.
	assumedShardBytes = 8 << 30

	// maxOpenCharges bounds one provider's charged payments that have had no final answer here.
	maxOpenCharges = 1 << 16
	// askPatience is the longest that a refusal waits to learn whether its payment has settled. It outlasts a round of consensus.
	askPatience = timing.Repeat
)

func defaultDustPerDay(c *cluster.Cluster) float64 {
	if c.Tunables.DustCoinsPerDay > 0 {
		return float64(c.Tunables.DustCoinsPerDay)
	}
	t := &c.Map().Topology
	room := float64(len(t.Goal.Shards)) * float64(cmp.Or(c.Tunables.ShardMemoryLimitBytes, assumedShardBytes)) / bytesPerCoin
	return room / dustShare / float64(len(t.Validators)*protocol.Sites)
}

// dustAdded returns how many coins a payment is charged for. A merge earns no credit: sent
// to every validator at once, it would earn that at each.
func dustAdded(p *money.Payment) int {
	if p.Kind == money.Mint {
		return 0 // the issuer chose these coins, not the provider
	}
	return max(len(p.Outputs)-len(p.Inputs)-freeCoins, 0)
}

// keptFrom returns the part of a ration that a payment of some value must leave. A validator cannot tell a provider's
// customers apart but by their keys (payers.go), and one of them can split and merge the same money without end. But it cannot move more than it has.
// So half of the ration is kept in equal parts, one for each doubling of the value up to 2^32 units.
func keptFrom(value uint64) float64 {
	const doublings = 32
	return float64(max(doublings-bits.Len64(value), 0)) / doublings / 2
}

// valueOf returns what a payment moves. The sum of one that has been checked does not overflow.
func valueOf(p *money.Payment) (value uint64) {
	for i := range p.Outputs {
		value += p.Outputs[i].Value
	}
	return value
}

// A ration is the dust that one provider may still add through this validator. A payment is
// charged before it is submitted, and once however many of its copies are.
type ration struct {
	mu        sync.Mutex
	perDay    float64
	coins     intake.Bucket
	open      map[protocol.Ref]charge
	payers    payers
	swept     time.Time
	confirmed uint64 // coins, for the report
}

type charge struct {
	coins  int
	payer  payerSlot
	copies int // that await their answers here
	// abandoned is when a copy last went without an answer, so that it may yet settle. It is zero if none has.
	abandoned time.Time
	attempted bool // see [ration.attempted]
}

func (r *ration) set(perDay float64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.perDay = perDay
	r.coins.Set(perDay/(24*time.Hour).Seconds(), perDay, now)
}

// take reports whether a copy of a payment may be submitted. No payment gets more than half of what is left,
// nor any of the part that is kept for payments of greater value, or for other payers.
func (r *ration) take(ref protocol.Ref, coins int, value uint64, payer payerSlot, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, charged := r.open[ref]
	if !charged {
		left := r.coins.Balance(now)
		if float64(coins) > min(left/2, left-r.perDay*keptFrom(value)) || len(r.open) == maxOpenCharges {
			return false
		}
		if left-float64(coins) < payerLeaves*(r.payers.used(payer, now)+float64(coins)) {
			return false
		}
		r.coins.Spend(float64(coins), now)
		r.payers.add(payer, coins, now)
		c.coins, c.payer = coins, payer
	}
	c.copies++
	r.open[ref] = c
	return true
}

// answered takes the answer to a copy. The charge ends with a final one, or when every copy has been refused.
func (r *ration) answered(ref protocol.Ref, answer protocol.Answer, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, charged := r.open[ref]
	if !charged {
		return
	}
	c.copies--
	if answer == protocol.Unavailable {
		c.abandoned = now
	}
	r.open[ref] = c
	if answer.Final() || c.copies <= 0 && c.abandoned.IsZero() {
		r.end(ref, answer)
	}
}

// attempted notes that a payment had not settled before our copy came.
func (r *ration) attempted(ref protocol.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c, charged := r.open[ref]; charged {
		c.attempted = true
		r.open[ref] = c
	}
}

// end gives back a charge's coins, unless a copy of ours may have had the payment confirmed. If later
// copies were charged, one wallet could use up its provider's ration. The caller holds the lock.
func (r *ration) end(ref protocol.Ref, answer protocol.Answer) {
	c := r.open[ref]
	delete(r.open, ref)
	if answer == protocol.Confirmed && (c.attempted || !c.abandoned.IsZero()) {
		r.confirmed += uint64(c.coins)
	} else {
		r.coins.Spend(-float64(c.coins), time.Time{})
		r.payers.giveBack(c.payer, c.coins)
	}
}

// overdue returns the payments that were abandoned here over an admission window ago, once in each window.
func (r *ration) overdue(now time.Time, window time.Duration) (refs []protocol.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.swept) <= window {
		return nil
	}
	r.swept = now
	for ref, c := range r.open {
		if c.copies <= 0 && now.Sub(c.abandoned) > window {
			refs = append(refs, ref)
		}
	}
	return refs
}

// learn takes what became of an overdue payment.
func (r *ration) learn(ref protocol.Ref, outcome protocol.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open[ref].copies <= 0 && (outcome.Final() || outcome == protocol.Pruned || outcome == protocol.Undecided) {
		r.end(ref, outcome)
	}
}

func (r *ration) report() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.confirmed
}

// chargeDust reports whether the provider's ration allows a payment that adds dust.
func (g *Gateway) chargeDust(t ticket, ref protocol.Ref) bool {
	r, now := &t.submission().account.ration, time.Now()
	if overdue := r.overdue(now, g.admissionWindow()); overdue != nil {
		g.config.Core.Ask(overdue, func(i int, a protocol.Answer) { r.learn(overdue[i], a) })
	}
	return r.take(ref, t.dust, t.value, t.payer, now)
}

// refuseUnlessSettled gives payments their tickets' refusals. It first asks whether they have settled already, since a copy adds nothing.
func (g *Gateway) refuseUnlessSettled(swaps []protocol.Swap, tickets []ticket) {
	type outcome struct {
		index  int
		answer protocol.Answer
	}
	refs, outcomes := make([]protocol.Ref, len(swaps)), make(chan outcome, len(swaps))
	for i := range swaps {
		refs[i] = swaps[i].Ref
		guard.Check(swaps[i].Sum == verify.Sum(&swaps[i])) // with another expiry it could be called expired
	}
	g.config.Core.Ask(refs, func(i int, a protocol.Answer) { outcomes <- outcome{i, a} })
	known, patience := make([]guard.Value[protocol.Answer], len(swaps)), time.After(askPatience)
gathering:
	for range swaps {
		select {
		case o := <-outcomes:
			known[o.index].Set(o.answer)
		case <-patience:
			break gathering
		}
	}

	for i, t := range tickets {
		if answer := known[i].Get(); answer.Final() || answer == protocol.Pruned {
			t.dust = 0 // this copy was never charged
			g.settled(t, refs[i], answer)
		} else {
			g.queue.Await(t.job, -int(t.price()))
			if t.refusal == api.Reason_REASON_RATE_LIMITED {
				t.submission().account.Limited.Add(1)
			}
			guard.Check(t.refusal.Answer() == api.Answer_ANSWER_TRY_AGAIN)
			t.answer(t.refusal)
		}
	}
}
