package coordinator

// A proposer gathers the leader's next log entry, and counts those of its term.
type proposer struct {
	*common
	next      entry
	proposed  int   // entries in this term
	committed int   // of those
	time      int64 // the latest log time that has been proposed
	changedAt int   // the count of proposed entries that includes the latest change
	pruner    pruner
}

// keepTime moves log time up to what three replicas' clocks have reached.
func (p *proposer) keepTime(agreed int64) {
	if agreed <= p.time {
		return
	}
	p.time, p.next.time, p.next.elapsed = agreed, agreed, p.next.elapsed+agreed-p.time
}

// change returns the next entry's change to the arrangement, which the caller must fill in.
func (p *proposer) change() *change {
	if p.next.change == nil {
		p.next.change, p.changedAt = new(change), p.proposed+1
	}
	return p.next.change
}

// changing reports whether a change is on its way through the log, so that the ledger is out of date.
func (p *proposer) changing() bool { return p.changedAt > p.committed }

// onlyKeepsTime reports whether the next entry would do no more than move log time.
func (p *proposer) onlyKeepsTime() bool {
	rest := p.next
	rest.time = 0
	return rest.empty()
}

func (p *proposer) propose() {
	if p.next.time != 0 || p.next.change != nil {
		p.checkSettings()
	}
	if p.next.time != 0 {
		p.pruner.advance(&p.next, &p.ledger, p.topology.Retention, p.now, p.wall)
	}
	p.next.term = p.term
	p.next.request = p.ledger.record.Propose(len(p.next.admit.refs)+len(p.next.asked) > 0)
	p.out.Propose = append(p.out.Propose, p.next.encode())
	p.next, p.proposed = entry{}, p.proposed+1
}
