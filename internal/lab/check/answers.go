package check

import "time"

func (c *Checker) send(id ID) {
	p := &c.payments[id]
	if p.sent != never {
		return
	}
	p.sent, p.after, p.sentMS = c.now, c.now, uint32(c.at.Milliseconds())
	if p.kind == Bad {
		return
	}
	for _, in := range c.inputsOf(p) {
		x := c.coin(in)
		x.claims = min(x.claims+1, 2)
	}
}

// answer judges an answer to a submission, or else to a status question.
func (c *Checker) answer(id ID, a Answer, submitted bool) {
	p := &c.payments[id]
	if a == TryAgain {
		return
	}
	if a == Expired {
		c.checkExpiry(id)
	}
	switch {
	case p.kind == Bad && a == Expired && !submitted:
		// A status question names only an id, and no good payment has this one.
	case p.kind == Bad && a != Invalid:
		c.report.violate(BadRefused, "invalid payment %d was %v at %v", id, a, c.at)
	case p.kind != Bad && a == Invalid:
		c.report.violate(GoodAccepted, "valid payment %d was called invalid at %v", id, c.at)
	case p.outcome == TryAgain:
		c.settle(id, a)
	case p.outcome != a:
		c.report.violate(Final, "payment %d was %v, and then %v at %v", id, p.outcome, a, c.at)
	default:
		c.report.Repeats++
	}
}

func (c *Checker) checkExpiry(id ID) {
	expiry := time.Unix(c.payments[id].expiry, 0)
	if early := expiry.Sub(c.header.Start.Add(c.highestClock)); early > c.header.ClockSlack {
		c.report.violate(GoodAccepted, "payment %d was called expired at %v, %v before its time", id, c.at, early)
	}
}

// settle records a payment's first final answer.
func (c *Checker) settle(id ID, a Answer) {
	p := &c.payments[id]
	p.outcome, p.settled, p.before = a, c.now, c.now
	c.report.count(a)

	needsVotes := a == Confirmed || a == InputAbsent
	if p.sent == never {
		if needsVotes {
			c.report.violate(NeverGuessed, "payment %d was %v at %v, before anyone sent it", id, a, c.at)
		}
		return
	}
	if needsVotes && c.withoutMajoritySince(p.sent) {
		c.report.violate(NeverGuessed, "payment %d was sent, and %v at %v, while there was no majority", id, a, c.at)
	}
	c.lastSettled = c.now
	if !p.gaveUp {
		c.checkDoubt(id)
	}
}

// checkDoubt measures a payment's wait within each stretch that had a majority.
func (c *Checker) checkDoubt(id ID) {
	sent := time.Duration(c.payments[id].sentMS) * time.Millisecond
	for i := len(c.held) - 1; i >= 0 && c.held[i].to > sent; i-- {
		s := c.held[i]
		wait := min(s.to, c.at) - max(s.from, sent)
		if ms := wait.Milliseconds(); sent < s.from {
			c.report.LongestDoubtMS = max(c.report.LongestDoubtMS, ms)
		} else if ms > c.report.LongestWaitMS {
			c.report.LongestWaitMS, c.report.slowest = ms, c.header.Start.Add(sent)
		}
		if wait > c.header.DoubtLimit {
			c.report.violate(DoubtEnds, "payment %d, sent at %v, waited %v with a majority there", id, sent, wait)
		}
	}
}

// checkSpends gives each coin its spender, and checks that every payment was settled.
func (c *Checker) checkSpends() {
	for id := ID(1); int(id) < len(c.payments); id++ {
		p := &c.payments[id]
		if unanswered := p.sent != never && p.outcome == TryAgain; unanswered && !c.header.Partial {
			c.report.violate(DoubtEnds, "payment %d, sent at %d ms, never got a final answer", id, p.sentMS)
		} else if unanswered {
			for _, in := range c.inputsOf(p) {
				c.coin(in).doubted = true
			}
		}
		if p.outcome != Confirmed {
			continue
		}
		for _, in := range c.inputsOf(p) {
			c.spend(in, id)
		}
	}
}

func (c *Checker) spend(in Coin, id ID) {
	if maker := &c.payments[in.Payment]; maker.outcome != Confirmed {
		c.report.violate(AllOrNothing, "payment %d spent %v, whose payment was %v", id, in, maker.outcome)
	}
	if x := c.coin(in); x.spender != 0 {
		c.report.violate(SpentOnce, "%v was spent by payments %d and %d", in, x.spender, id)
	} else {
		x.spender = id
	}
}

// checkRejections demands an excuse for each rejection: an input that may have
// been absent at some time between the payment's submission and its answer.
func (c *Checker) checkRejections() {
	for id := ID(1); int(id) < len(c.payments); id++ {
		p := &c.payments[id]
		if p.outcome != InputAbsent || p.sent == never {
			continue
		}
		excused, contested := false, false
		for _, in := range c.inputsOf(p) {
			excused = excused || c.mayBeUnmade(in, p.sent) || c.mayBeSpent(in, p.settled) || c.coin(in).doubted
			contested = contested || c.coin(in).claims > 1
		}
		switch {
		case excused:
		case contested:
			c.report.violate(OneWinner, "payment %d, sent at %d ms, was rejected although no rival had won %v", id, p.sentMS, c.inputsOf(p))
		default:
			c.report.violate(GoodAccepted, "payment %d, sent at %d ms, was rejected although nothing else spends %v", id, p.sentMS, c.inputsOf(p))
		}
	}
}
