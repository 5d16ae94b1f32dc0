package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/protocol/release"
)

// finalRepeats is how many settled payments are asked about again at the end.
const finalRepeats = 40

// A traffic decides when the clients do what. Package workload makes their requests.
type traffic struct {
	*simulation
	generator *workload.Generator
	mix       []func()
	stopped   bool
}

// connect gives the clients their way to the cluster. They remember so many of their payments to ask about later.
func (t *traffic) connect(cluster workload.Cluster, remembered int) {
	r, g := t.simulation, t.genesis
	t.generator = workload.New(workload.Config{
		Cluster: cluster, Random: r.Rand, Network: g.network,
		Expiry:          func() int64 { return r.wall().Add(r.Between(r.plan.shortestExpiry, r.plan.window)).Unix() },
		AdmissionWindow: r.plan.window,
		BothFormats:     r.firstTopology(r.plan.layout).Level >= release.Stamps,

		Signer: g.population.NewSigner(r.Rand.Uint64()),
		Payees: append(slices.Clone(g.holders), workload.TwoOfThree), Merchants: g.merchants,
		Issuer: g.issuer, IssuerKeys: g.issuerKeys,

		History: r.history, Remembered: remembered, Stagger: 200 * time.Millisecond,
	})
	t.generator.AddAuthority(g.authority())
	for i, coin := range g.coins[1:] { // the first is kept for the probe
		t.generator.Add(g.holderOf(i+1), coin)
	}
}

// unusual are the behaviours of which each run draws its own mix.
func (t *traffic) unusual() (all []func()) {
	for _, b := range []workload.Behaviour{
		workload.Chain, workload.PayTooSoon, workload.PayEverywhere, workload.WalkAway, workload.LoseReply,
		workload.PayNearExpiry, workload.PayEarly, workload.SpendAgain, workload.SpendAnyCoin, workload.Forge, workload.Cheat,
		workload.Mint, workload.MintOnAnyAuthority, workload.RaceMints, workload.AuditAmidIssuing,
		workload.Revisit, workload.Revisit, workload.Revisit, workload.Watch, workload.PayByPhone, workload.RaceForReservation,
	} {
		all = append(all, func() { t.do(b) })
	}
	return append(all, t.pay, t.pay, t.audit, t.redeem,
		func() { t.do(workload.Race(2+t.Rand.IntN(5), 1)) },
		func() { t.do(workload.Race(2+t.Rand.IntN(4), 2+t.Rand.IntN(3))) },
	)
}

func (t *traffic) do(b workload.Behaviour) { t.generator.Start(b, time.Time{}, nil) }

// fewOrMany draws how many coins a payment takes or makes.
func (t *traffic) fewOrMany() int { return pick(t.Rand, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 9) }

func (t *traffic) pay()    { t.do(workload.Pay(t.fewOrMany(), t.fewOrMany())) }
func (t *traffic) redeem() { t.do(workload.Redeem(t.fewOrMany())) }
func (t *traffic) audit()  { t.do(workload.Audit(workload.Caller(t.Rand.IntN(workload.Callers)))) }

// start begins the unusual behaviours, and bursts of plain payments. Those of one burst
// share their batches, so they cost little to simulate.
func (t *traffic) start() {
	t.mix = drawMix(t.Rand, t.unusual()...)
	t.every(t.plan.faultTime/time.Duration(t.plan.actions), func() bool {
		t.act(1)
		return !t.stopped
	})
	t.every(t.plan.faultTime/time.Duration(t.plan.bursts), func() bool {
		t.soon(func() {
			for range 1 + t.Rand.IntN(t.plan.largestBurst) {
				t.do(workload.Pay(pick(t.Rand, 1, 1, 1, 2), pick(t.Rand, 1, 1, 2)))
			}
		})
		return !t.stopped
	})
}

// act has the clients do n unusual things, soon.
func (t *traffic) act(n int) {
	for range n {
		t.soon(pick(t.Rand, t.mix...))
	}
}

// soon runs f at once, or within a few round trips, unless the clients have stopped by then.
func (t *traffic) soon(f func()) {
	t.After(t.Between(0, pick(t.Rand, 0, 20*time.Millisecond, 200*time.Millisecond)), func() {
		if !t.stopped {
			f()
		}
	})
}

// stop ends new traffic.
func (t *traffic) stop() (settled func() bool) {
	t.stopped = true
	return t.idle
}

func (t *traffic) idle() bool { return t.generator.Active() == 0 }

// probe pays until a payment is confirmed, as one must be now.
func (t *traffic) probe() (confirmed func() bool) {
	t.generator.Add(t.genesis.holderOf(0), t.genesis.coins[0])
	done := false
	t.generator.Start(workload.Probe, time.Time{}, func(a *workload.Action) {
		done = slices.ContainsFunc(a.Payments, func(p *workload.Payment) bool { return p.Outcome == check.Confirmed })
	})
	return func() bool { return done }
}

// finalReads looks up every coin, takes an audit, and repeats some payments.
func (t *traffic) finalReads() (done func() bool) {
	t.do(workload.FinalReads(finalRepeats))
	return t.idle
}
