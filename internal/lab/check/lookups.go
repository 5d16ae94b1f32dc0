package check

// A coin is absent, then unspent from the instant that its maker takes effect,
// then absent again from the instant that its spender does. Each look-up says on
// which side of those instants it fell, and a payment has one instant for all its
// coins. The look-ups agree if every payment is left some room for it.

type lookup struct {
	coin         Coin
	began, ended Mark
	state        CoinState
}

func (c *Checker) look(l lookup) {
	c.lookups = append(c.lookups, l)
	if l.state == Unknown {
		return
	}
	c.report.Lookups++
	if c.withoutMajoritySince(l.began) {
		c.report.violate(NeverGuessed, "%v was looked up at %v while there was no majority", l.coin, c.at)
	}
}

// mayBeUnmade reports whether x may not yet have existed just after m.
func (c *Checker) mayBeUnmade(x Coin, m Mark) bool {
	maker := &c.payments[x.Payment]
	return maker.outcome != Confirmed || maker.before > m
}

// mayBeSpent reports whether x may have been spent before m.
func (c *Checker) mayBeSpent(x Coin, m Mark) bool {
	spender := c.coin(x).spender
	return spender != 0 && c.payments[spender].after < m
}

func (c *Checker) checkLookups() {
	// Absence has two causes, so the look-ups that found a coin go first: what they
	// show often rules out one of the two.
	for _, l := range c.lookups {
		if l.state == Unspent {
			c.sawUnspent(l)
		}
	}
	c.putMakersFirst()
	for _, l := range c.lookups {
		if l.state == Absent {
			c.sawAbsent(l)
		}
	}
	for id := range c.payments {
		if p := &c.payments[id]; p.outcome == Confirmed && p.before <= p.after {
			c.report.violate(ReadsAgree, "payment %d, sent at %d ms, had taken effect by event %d but not after event %d",
				id, p.sentMS, p.before, p.after)
		}
	}
}

func (c *Checker) sawUnspent(l lookup) {
	maker := &c.payments[l.coin.Payment]
	if maker.outcome != Confirmed {
		c.report.violate(AllOrNothing, "%v was unspent at event %d, but its payment was %v", l.coin, l.ended, maker.outcome)
		return
	}
	maker.before = min(maker.before, l.ended)

	id := c.coin(l.coin).spender
	switch spender := &c.payments[id]; {
	case id == 0:
	case spender.settled <= l.began:
		c.report.violate(Saved, "%v was unspent at event %d, after payment %d, sent at %d ms, was confirmed to have spent it",
			l.coin, l.ended, id, spender.sentMS)
	default:
		spender.after = max(spender.after, l.began)
	}
}

func (c *Checker) sawAbsent(l lookup) {
	id := c.coin(l.coin).spender
	switch maker, spender := &c.payments[l.coin.Payment], &c.payments[id]; {
	case maker.outcome != Confirmed:
	case maker.settled <= l.began && (id == 0 || spender.sent > l.ended):
		c.report.violate(Saved, "%v was absent at event %d, after its payment, sent at %d ms, was confirmed and before any spent it",
			l.coin, l.ended, maker.sentMS)
	case id != 0 && !c.mayBeUnmade(l.coin, l.began):
		spender.before = min(spender.before, l.ended)
	case !c.mayBeSpent(l.coin, l.ended):
		maker.after = max(maker.after, l.began)
	}
}

// putMakersFirst uses the fact that a coin is made before it is spent. A spender
// is declared after its makers, so one pass backwards reaches every ancestor.
func (c *Checker) putMakersFirst() {
	for id := len(c.payments) - 1; id > 0; id-- {
		if p := &c.payments[id]; p.outcome == Confirmed {
			for _, in := range c.inputsOf(p) {
				maker := &c.payments[in.Payment]
				maker.before = min(maker.before, p.before)
			}
		}
	}
}

// checkFinalReads checks that the reads were made. What they found has been
// judged with the other look-ups.
func (c *Checker) checkFinalReads() {
	for _, l := range c.lookups {
		due := c.lastSettled
		if maker := &c.payments[l.coin.Payment]; maker.outcome != Confirmed {
			due = min(due, maker.settled)
		}
		if x := c.coin(l.coin); l.began >= due {
			x.read = x.read || l.state != Unknown
			x.stuck = x.stuck || l.state == Unknown
		}
	}
	for id := range c.payments {
		p := &c.payments[id]
		for i := uint32(0); i < p.outputs && p.sent != never; i++ {
			out := Coin{ID(id), i}
			switch x := c.coin(out); {
			case x.read || x.spender != 0:
			case x.stuck:
				c.report.violate(Unlocked, "%v, sent at %d ms, could not be read at the end", out, p.sentMS)
			default:
				c.report.violate(Complete, "%v has no final read", out)
			}
		}
	}
}
