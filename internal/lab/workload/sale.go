package workload

import (
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/money"
)

// A sale is two actions: a payment, and then its payee's look-up of the new coin. The payee's coin
// is in no ledger meanwhile, so the only right answer is "unspent". The payer's change is free at once.

// Sell is b, but the payee's coin of each of its payments is left for [Receive].
func Sell(b Behaviour) Behaviour {
	return func(a *Action) {
		b(a)
		for _, p := range a.Payments {
			c := p.payeesCoin()
			p.payeesPlace, c.place = c.place, notKept
		}
	}
}

// payeesCoin is the first output but for an authority coin, which the next mint may spend at any time.
func (p *Payment) payeesCoin() *coin {
	if p.Kind == money.Mint {
		return p.outputs[1]
	}
	return p.outputs[0]
}

// Receive has [Payee] look up the coin that [Sell] left of a confirmed payment, so many times at once. Each
// look-up is repeated until it has an answer or the deadline passes, and leaves a reply: confirmed, or try again.
func Receive(p *Payment, lookUps int) Behaviour {
	return func(a *Action) {
		c := a.borrow(p.payeesCoin())
		c.place, a.taken = p.payeesPlace, []*coin{c}
		for range lookUps {
			a.receive(c, shortestPause)
		}
	}
}

func (a *Action) receive(c *coin, pause time.Duration) {
	var state check.CoinState
	began := a.history.Begin()
	a.pending++
	a.g.Cluster.LookUp(Payee, []money.Coin{c.Coin}, func(_ int, s check.CoinState) { state = s }, func() {
		at := a.g.Cluster.Now()
		a.g.Cluster.After(0, func() {
			switch a.history.Looked(began, c.name, state); {
			case state == check.Unspent:
				a.Replies = append(a.Replies, Reply{check.Confirmed, at})
			case state == check.Unknown && (a.deadline.IsZero() || at.Before(a.deadline)):
				a.after(pause, func() { a.receive(c, min(2*pause, longestPause)) })
			default:
				a.Replies = append(a.Replies, Reply{check.TryAgain, at})
			}
			a.release()
		})
	})
}
