package sim

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// resendAfter is how long a provider waits before it tries the next site.
const resendAfter = 600 * time.Millisecond

// A provider is the [workload.Cluster] of a run. Except where it has real clients, it stands in for those and the
// gateway. It sits right beside every validator, so that no delay blurs the history.
// All runs on one goroutine, so it can pass on even the answers that come after a timeout.
type provider struct {
	*simulation
	cluster   *cluster
	traffic   *traffic
	clients   []*client // by site, if the run has real ones; they send the payments that have no deadline
	checker   *verify.Checker
	confirmed map[*workload.Payment]bool
	rejected  map[*workload.Payment]bool
	sent      []*workload.Payment                  // the valid ones
	swaps     map[*workload.Payment]*protocol.Swap // nil if the bytes are invalid
}

func newProvider(r *run) *provider {
	g := r.genesis
	p := &provider{
		simulation: r.simulation, cluster: r.cluster, traffic: r.traffic, checker: verify.NewChecker(g.network, g.issuer, g.keys),
		confirmed: map[*workload.Payment]bool{}, rejected: map[*workload.Payment]bool{}, swaps: map[*workload.Payment]*protocol.Swap{},
	}
	if r.plan.verifiedRate > 0 {
		p.clients = newClients(r.cluster)
	}
	return p
}

func (p *provider) Now() time.Time { return p.wall() }

// validator returns one at the caller's site. The callers that have no site of their own use any.
func (p *provider) validator(from workload.Caller) *world.Host {
	name := pick(p.Rand, p.cluster.validators...).Node
	if from >= 0 {
		name = name.At(protocol.Site(from % protocol.Sites))
	}
	return p.cluster.validatorNamed(name)
}

// swapOf does what any validator would with a payment's bytes. The result depends on
// nothing else, so once is enough for all of its copies.
func (p *provider) swapOf(payment *workload.Payment) *protocol.Swap {
	swap, known := p.swaps[payment]
	if known {
		return swap
	}
	if _, err := p.checker.Add(payment.Raw, nil); err == nil {
		if swaps, _ := p.checker.Verify(1); len(swaps) > 0 {
			swap, p.sent = &swaps[0], append(p.sent, payment)
			if p.Trace != nil {
				p.tracef("payment %d is a %v, with tag %x at coordinator %d", payment.ID, payment.Kind, swap.Tag[:4], p.plan.layout.HomeOf(&swap.Tag))
			}
		}
	}
	p.swaps[payment] = swap
	return swap
}

// inTurn tries one site after another, until try calls end or the sites have had so many turns.
func (p *provider) inTurn(from workload.Caller, turns int, done func(), try func(v *world.Host, end func())) (end func()) {
	ended := false
	end = func() {
		if !ended {
			ended = true
			done()
		}
	}
	var next func(*world.Host)
	next = func(v *world.Host) {
		if turns--; turns < 0 {
			end()
		} else if !ended {
			try(v, end)
			p.After(resendAfter, func() { next(p.cluster.validatorNamed(v.Node.At((v.Node.Site + 1) % protocol.Sites))) })
		}
	}
	next(p.validator(from))
	return end
}

// call makes a request of a validator, which must reply at most once to each of its
// items. Some replies never reach the provider.
func call[T any](p *provider, v *world.Host, items int, request func(*dispatch.Dispatcher, func(int, T)), hear func(int, T)) {
	replied := make([]bool, items)
	v.Do(func() {
		request(v.Process().(*dispatch.Dispatcher), func(i int, reply T) {
			if replied[i] {
				p.violate("%s replied twice to one request", v.Node)
			}
			if replied[i] = true; !p.Chance(p.Conditions.Loss) {
				hear(i, reply)
			}
		})
	})
}

func (p *provider) Submit(from workload.Caller, payment *workload.Payment, deadline time.Time, heard, done func(check.Answer)) {
	swap, outcome := p.swapOf(payment), check.TryAgain
	if swap == nil {
		heard(check.Invalid)
		done(check.Invalid)
		return
	}
	for _, m := range p.cluster.badMemories {
		m.beforeUse(swap.Inputs)
	}
	ended := func(outcome check.Answer) {
		for _, m := range p.cluster.badMemories {
			if outcome != check.TryAgain {
				m.afterOutcome(p, payment, swap.Tag)
			}
		}
		done(outcome)
	}
	if p.clients != nil && deadline.IsZero() {
		p.sendByClient(from, payment, swap, heard, ended)
		return
	}
	giveUp := p.inTurn(from, math.MaxInt, func() { ended(outcome) }, func(v *world.Host, end func()) {
		p.tracef("payment %d goes to %s", payment.ID, v.Node)
		call(p, v, 1,
			func(d *dispatch.Dispatcher, reply func(int, protocol.Answer)) {
				swaps := []protocol.Swap{*swap}
				stamp(d, [][]byte{payment.Raw}, swaps, reply, func(reply func(int, protocol.Answer)) { d.Submit(swaps, reply, nil) })
			},
			func(_ int, a protocol.Answer) {
				outcome = p.translate(payment, v, a)
				if heard(outcome); outcome != check.TryAgain {
					end()
				}
			})
	})
	if !deadline.IsZero() {
		p.After(max(deadline.Sub(p.wall()), 0), giveUp)
	}
}

func (p *provider) sendByClient(from workload.Caller, payment *workload.Payment, swap *protocol.Swap, heard, done func(check.Answer)) {
	c, latest := pick(p.Rand, p.clients...), check.TryAgain
	if from >= 0 {
		c = p.clients[from%protocol.Sites]
	}
	c.send(payment.Raw, payment.Ref, swap, func(v *world.Host, a protocol.Answer) {
		latest = p.translate(payment, v, a)
		heard(latest)
	}, func() { done(latest) })
}

func (p *provider) Ask(from workload.Caller, payment *workload.Payment, heard func(check.Answer), done func()) {
	ref := p.genesis.hasher.Ref(payment.Ref.ID(p.genesis.network), payment.Ref.Expiry)
	p.inTurn(from, protocol.Sites, done, func(v *world.Host, end func()) {
		confirmed := p.confirmed[payment]
		call(p, v, 1,
			func(d *dispatch.Dispatcher, reply func(int, protocol.Answer)) { d.Ask([]protocol.Ref{ref}, reply) },
			func(_ int, a protocol.Answer) {
				if confirmed && a == protocol.Undecided {
					p.violate("%s calls payment %d undecided, though it was confirmed before the question was asked", v.Node, payment.ID)
				}
				heard(p.translate(payment, v, a))
				end()
			})
	})
}

var answerNames = [...]string{
	protocol.Confirmed: "confirmed", protocol.InputAbsent: "input absent", protocol.Expired: "expired",
	protocol.Pruned: "pruned", protocol.Undecided: "undecided", protocol.TooEarly: "too early",
	protocol.Overloaded: "overloaded", protocol.Unavailable: "unavailable",
	protocol.ShardStalled: "shard stalled", protocol.ShardFull: "shard full", protocol.Unstamped: "unstamped",
	protocol.LostInRestore: "lost in the restore",
}

func (p *provider) translate(payment *workload.Payment, v *world.Host, a protocol.Answer) check.Answer {
	p.tracef("payment %d is %s, says %s", payment.ID, answerNames[a], v.Node)
	p.reach(answerNames[a])
	if slices.ContainsFunc(p.cluster.validators, func(n *node) bool { return n.Host == v && n.moves > 0 }) {
		p.reach("a validator answered from a new host")
	} else if int(v.Node.Group) >= p.plan.layout.Validators {
		p.reach("a new validator answered")
	}
	p.Mix(uint64(payment.ID)<<8 | uint64(a))
	if a == protocol.Confirmed && p.Fault == "" {
		p.confirmed[payment] = true
	} else if a.Final() && p.Restore {
		p.rejected[payment] = true
	}
	if !a.Final() {
		return check.TryAgain
	}
	return [...]check.Answer{protocol.Confirmed: check.Confirmed, protocol.InputAbsent: check.InputAbsent, protocol.Expired: check.Expired}[a]
}

func (p *provider) LookUp(from workload.Caller, coins []money.Coin, heard func(int, check.CoinState), done func()) {
	states := [...]check.CoinState{protocol.CoinUnspent: check.Unspent, protocol.CoinAbsent: check.Absent}
	hashes := make([]protocol.Hash, len(coins))
	for i, coin := range coins {
		hashes[i] = p.genesis.hash(coin)
	}
	for _, m := range p.cluster.badMemories {
		m.beforeUse(hashes)
	}
	answered, left := make([]bool, len(coins)), len(coins)
	p.inTurn(from, protocol.Sites, done, func(v *world.Host, end func()) {
		call(p, v, len(coins),
			func(d *dispatch.Dispatcher, reply func(int, protocol.CoinState)) {
				d.Lookup(slices.Clone(hashes), reply)
			},
			func(i int, s protocol.CoinState) {
				if heard(i, states[s]); p.Trace != nil {
					p.tracef("coin %x is in state %d (event %d), says %s", hashes[i][:4], s, p.history.Begin(), v.Node)
				}
				if !answered[i] {
					answered[i], left = true, left-1
				}
				if left == 0 {
					end()
				}
			})
	})
}

func (p *provider) Audit(from workload.Caller, heard func(check.Totals, bool), done func()) {
	type outcome struct {
		audit.Result
		err error
	}
	turns := 2 * protocol.Sites
	if p.traffic.stopped { // the last audit has all the time that the final reads have
		turns = math.MaxInt
	}
	p.inTurn(from, turns, done, func(v *world.Host, end func()) {
		p.tracef("an audit is asked of %s", v.Node)
		call(p, v, 1,
			func(d *dispatch.Dispatcher, reply func(int, outcome)) {
				d.Audit(func(result audit.Result, err error) { reply(0, outcome{result, err}) })
			},
			func(_ int, o outcome) {
				p.tracef("the audit at %s gave %+v, %v (event %d)", v.Node, o.Result, o.err, p.history.Begin()+1)
				if o.err != nil {
					p.reach("audit failed")
				} else {
					heard(check.Totals{Unspent: o.Unspent.Value.Lo, Minted: o.Minted.Lo, Redeemed: o.Redeemed.Lo, Coins: o.Unspent.Coins}, o.Balanced())
				}
				if o.err == nil || turns != math.MaxInt { // another site may yet answer
					end()
				}
			})
	})
}
