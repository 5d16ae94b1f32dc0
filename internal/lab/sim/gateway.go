package sim

import (
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/validator/intake"
)

// A gateway is that of one validator's process. Package intake has the real queues, prices and shares, and makes
// all its decisions. This stands in for the HTTP server and for the workers, whose checks of signatures only take time.
//
// Intake's limits are production's. So each byte of a payment counts for as many as the plan's shrinkage says.
type gateway struct {
	cluster    *cluster
	host       *node
	dispatcher *dispatch.Dispatcher
	queue      *intake.Queue
	accounts   [protocol.Sites]account // by the provider's site

	batch     []ticket      // that is being gathered
	verifying bool          // a part of it
	wake      time.Duration // when the next part is due
}

type account struct {
	*intake.Account
	limit int
}

// A ticket is one payment of a job.
type ticket struct {
	job   *intake.Job
	index int
}

func (t ticket) request() *request { return t.job.Request.(*request) }

// whenRunning waits for a node to be neither down nor paused.
func whenRunning(n *node, f func()) {
	const lookEvery = 5 * time.Millisecond
	if n.Up() && !n.Paused() {
		f()
	} else if !n.retired {
		n.sim.After(lookEvery, func() { whenRunning(n, f) })
	}
}

func (g *gateway) dead() bool { return g.host.Process() != g.dispatcher }

// after calls f in a while, or later if the process is paused then, or never if it has died.
func (g *gateway) after(d time.Duration, f func()) {
	g.cluster.After(d, func() {
		whenRunning(g.host, func() {
			if !g.dead() {
				f()
			}
		})
	})
}

// admit returns a provider's account, if the validator's own copy of the map accepts its credential.
func (g *gateway) admit(provider protocol.Site, serial string) (_ *intake.Account, admitted bool) {
	a, limit := &g.accounts[provider], 0
	if m := g.host.local.version; m != nil {
		if !m.Admits(protocol.Provider, providerAt(provider), serial) {
			return nil, false
		}
		if !g.cluster.healed { // the bound on doubt is not promised to a provider that is over its limit
			limit = m.Providers[providerAt(provider)].PaymentsPerSecond
		}
	}
	if a.Account == nil {
		a.Account, a.limit = intake.NewAccountOf(providerAt(provider)), -1
	}
	if a.limit != limit {
		a.limit = limit
		a.SetLimit(float64(limit), g.cluster.wall())
	}
	return a.Account, true
}

// work takes the next part if it is due and the last has been verified, and otherwise comes back when it will be.
func (g *gateway) work() {
	if g.verifying {
		return
	}
	if wait := g.queue.UntilDue(g.cluster.wall()); wait > 0 {
		if wait < g.wake-g.cluster.Now() {
			at := g.cluster.Now() + wait
			g.wake = at
			g.after(wait, func() {
				if g.wake == at {
					g.wake = env.Never
					g.work()
				}
			})
		}
		return
	}
	part, late := g.queue.Take(g.cluster.wall())
	for i := range late {
		g.cluster.reach("a gateway refused payments that had waited too long")
		late[i].Shed()
	}
	if part.Last {
		g.queue.Postpone(g.dispatcher.Postponement(part.Interval))
	}
	before := len(g.batch)
	for i := range part.Jobs {
		g.screen(&part.Jobs[i])
	}
	g.queue.Passed(part.Payments - (len(g.batch) - before))
	rate := g.cluster.plan.verifiedRate / float64(g.cluster.plan.layout.Validators*protocol.Sites)
	g.verifying = true
	g.after(times(time.Second, float64(len(g.batch)-before)/rate), func() {
		if part.Last {
			g.submit()
		}
		g.verifying = false
		g.work()
	})
}

// screen adds to the batch those of a job's payments that are worth verifying.
func (g *gateway) screen(j *intake.Job) {
	if !g.queue.HasRoom(j) {
		j.Shed()
		return
	}
	if q, asks := j.Request.(*questions); asks {
		g.ask(j, q)
		return
	}
	r := j.Request.(*request)
	for i := j.From; i < j.To; i++ {
		if refusal := g.dispatcher.EarlyRefusal(r.swaps[i]); refusal != 0 {
			r.Refuse(i, intake.Reasons[refusal])
		} else {
			g.batch = append(g.batch, ticket{j, i})
		}
	}
}

// submit hands the batch to the dispatcher, the oldest payments first.
func (g *gateway) submit() {
	tickets, swaps := g.batch, make([]protocol.Swap, len(g.batch))
	for i, t := range tickets {
		g.queue.Await(t.job, int(t.job.Price(t.index)))
		swaps[i] = *t.request().swaps[t.index]
		g.cluster.checks.of(t.request().payments[t.index]).verified++
	}
	g.batch = nil
	age := func(t ticket) time.Duration { return t.job.Age(g.cluster.wall()) }
	intake.ByAge(swaps, tickets, age, func(swaps []protocol.Swap, tickets []ticket, age time.Duration) {
		payments := make([][]byte, len(tickets))
		for i, t := range tickets {
			payments[i] = t.request().payments[t.index]
		}
		pass := sync.OnceFunc(func() { g.queue.Passed(len(tickets)) }) // when they have their stamps, or never will
		settled := func(i int, a protocol.Answer) {
			pass()
			t := tickets[i]
			g.queue.Settled(t.job, t.index, swaps[i].Ref, a, g.cluster.wall)
			t.request().answer(t.index, intake.Reasons[a])
		}
		retried := func(i, retries int) {
			t := tickets[i]
			g.queue.ChargeExtra(t.job, float64(retries)*t.job.Price(t.index), g.cluster.wall())
		}
		submit := func(reply func(int, protocol.Answer)) {
			g.dispatcher.SubmitOld(swaps, age, reply, retried)
			pass()
		}
		g.host.Do(func() { stamp(g.dispatcher, payments, swaps, settled, submit) })
	})
}
