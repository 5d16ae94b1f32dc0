package workload

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/money"
)

// The pause before a question is asked again doubles from the first of these to the second.
const shortestPause, longestPause = 50 * time.Millisecond, time.Second

// An Action is one thing that some clients do. Its methods are the only way to the
// cluster, so nothing is sent or answered off the record.
type Action struct {
	// Payments are those that the action has made.
	Payments []*Payment
	// Replies holds the result of each submission or question about a payment.
	Replies []Reply

	g        *Generator
	history  *part
	deadline time.Time
	taken    []*coin  // from the ledger
	pending  int      // requests and timers
	steps    []func() // each waits until nothing is pending
	closing  bool
	ended    func(*Action)

	// Room for the usual one of each, which spares the garbage collector.
	paymentRoom [1]*Payment
	replyRoom   [1]Reply
}

// A Reply is how one request ended, and when.
type Reply struct {
	Answer check.Answer
	At     time.Time
}

// then runs f once everything that the action has started so far has ended.
func (a *Action) then(f func()) { a.steps = append(a.steps, f) }

// await keeps the action from ending until the function that it returns is called,
// on any goroutine. Then f, if it is set, runs on the generator's.
func (a *Action) await(f func()) (done func()) {
	a.pending++
	return func() { a.resume(0, f) }
}

func (a *Action) after(d time.Duration, f func()) {
	a.pending++
	a.resume(d, f)
}

func (a *Action) resume(d time.Duration, f func()) {
	a.g.Cluster.After(d, func() {
		if f != nil {
			f()
		}
		a.release()
	})
}

// soon runs f at once, or a little later if the generator staggers its requests.
func (a *Action) soon(f func()) {
	if a.g.Stagger == 0 {
		f()
	} else {
		a.after(a.g.upTo(pick(a.g.Random, 1, a.g.Stagger/10, a.g.Stagger)), f)
	}
}

func (g *Generator) upTo(d time.Duration) time.Duration {
	return time.Duration(g.Random.Int64N(int64(d)))
}

func (g *Generator) anyone() Caller { return Caller(g.Random.IntN(Callers)) }

// release notes that a request or timer has ended, and moves on if it was the last.
func (a *Action) release() {
	for a.pending == 1 && len(a.steps) > 0 {
		step := a.steps[0]
		a.steps = a.steps[1:]
		step()
	}
	if a.pending == 1 && !a.closing {
		a.closing = true
		a.returnCoins()
	}
	if a.pending--; a.pending > 0 {
		return
	}
	a.g.active--
	a.history.active--
	if a.history.checker != nil {
		a.g.checkIfEnded(a.history)
	}
	if a.ended != nil {
		a.ended(a)
	}
}

// returnCoins gives the ledger what the action has left unspent. A whole history
// also needs a look-up of each output that was never made.
func (a *Action) returnCoins() {
	var unmade []*coin
	for _, p := range a.Payments {
		if p.Outcome == check.TryAgain {
			p.spendInputs() // nobody knows whether it settled, so they are never used again
		}
	}
	keep := func(coins []*coin) {
		for _, c := range coins {
			if !c.spent && !a.g.stolen[c.name] {
				a.g.ledger.receive(c)
			}
		}
	}
	keep(a.taken)
	for _, p := range a.Payments {
		if p.Outcome == check.Confirmed && !p.bad {
			keep(p.outputs)
		} else if a.g.History != nil {
			unmade = append(unmade, p.outputs...)
		}
	}
	a.read(unmade)
}

// send submits one of the action's own payments until it has a final answer. Then it
// runs next, if that is set.
func (a *Action) send(from Caller, p *Payment, next func()) { a.submit(from, p, a.deadline, next) }

// submit may also be given an old payment, whose outcome it leaves to that payment's own action.
func (a *Action) submit(from Caller, p *Payment, deadline time.Time, next func()) {
	history, own := a.history, slices.Contains(a.Payments, p)
	var heard func(check.Answer)
	if a.g.History != nil {
		heard = func(answer check.Answer) { history.Answered(p.ID, answer) }
		if !p.sent && p.Ref != (money.Ref{}) {
			a.g.remember(p)
		}
	}
	p.sent = true
	history.Sent(p.ID)
	a.pending++
	a.g.Cluster.Submit(from, p, deadline, heard, func(answer check.Answer) {
		at := a.g.Cluster.Now()
		a.g.Cluster.After(0, func() {
			a.Replies = append(a.Replies, Reply{answer, at})
			if heard == nil {
				history.Answered(p.ID, answer)
			}
			if own {
				a.g.learn(p, answer)
			}
			if next != nil {
				next()
			}
			a.release()
		})
	})
}

// learn notes a payment's first final answer.
func (g *Generator) learn(p *Payment, answer check.Answer) {
	if p.Outcome != check.TryAgain {
		return
	}
	if p.Outcome = answer; answer != check.Confirmed || p.bad {
		return
	}
	p.spendInputs()
	if p.passesAuthority() {
		g.authorities = append(g.authorities, p.outputs[0])
	}
	if g.History == nil {
		g.remember(p)
	}
}

// ask asks once what became of a payment, and runs next, if that is set, with the answer.
func (a *Action) ask(from Caller, p *Payment, next func(check.Answer)) {
	answers := make(chan check.Answer, 1)
	heard := func(answer check.Answer) {
		a.history.Told(p.ID, answer)
		select {
		case answers <- answer:
		default:
		}
	}
	a.g.Cluster.Ask(from, p, heard, a.await(func() {
		answer := check.TryAgain
		if len(answers) > 0 {
			answer = <-answers
		}
		a.Replies = append(a.Replies, Reply{answer, a.g.Cluster.Now()})
		if next != nil {
			next(answer)
		}
	}))
}

// look looks up some coins once, and runs next, if that is set, with those that got no answer.
func (a *Action) look(coins []*coin, next func(unknown []*coin)) {
	question, answered := make([]money.Coin, len(coins)), make([]bool, len(coins))
	for i, c := range coins {
		question[i] = c.Coin
	}
	began := a.history.Begin()
	heard := func(i int, state check.CoinState) {
		a.history.Looked(began, coins[i].name, state)
		answered[i] = state != check.Unknown
	}
	a.g.Cluster.LookUp(a.g.anyone(), question, heard, a.await(func() {
		var unknown []*coin
		for i, c := range coins {
			if !answered[i] {
				unknown = append(unknown, c)
			}
		}
		if next != nil {
			next(unknown)
		}
	}))
}

// read looks up some coins until each has an answer.
func (a *Action) read(coins []*coin) {
	if len(coins) == 0 {
		return
	}
	left := coins
	a.insist(func(again func()) {
		a.look(left, func(unknown []*coin) {
			if left = unknown; len(left) > 0 {
				again()
			}
		})
	})
}

// audit asks once for an audit, and runs failed, if that is set, if it gets none.
func (a *Action) audit(from Caller, failed func()) {
	began, got := a.history.Begin(), false
	heard := func(totals check.Totals, balanced bool) {
		a.history.Audited(began, totals, balanced)
		got = true
	}
	a.g.Cluster.Audit(from, heard, a.await(func() {
		if !got && failed != nil {
			failed()
		}
	}))
}

// insist runs try, and runs it again after a pause whenever it asks for that.
func (a *Action) insist(try func(again func())) {
	pause := shortestPause
	var again func()
	again = func() {
		a.after(pause, func() { try(again) })
		pause = min(2*pause, longestPause)
	}
	try(again)
}
