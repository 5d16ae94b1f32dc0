package coordinator

// A proposer gathers the leader's next log entry, and counts those of its term.
type proposer struct {
	*common
	next      entry
	proposed  int   // entries in this term
	committed int   // of those
	time      int64 // the latest log time that has been proposed
}

// keepTime moves log time up to what three replicas' clocks have reached.
func (p *proposer) keepTime(agreed int64) {
	if agreed <= p.time {
		return
	}
	p.time, p.next.time = agreed, agreed
	if p.Limits.RetentionSeconds > 0 {
		p.next.pruneBefore = max(0, agreed-p.Limits.RetentionSeconds)
	}
}

func (p *proposer) propose() {
	p.out.Propose = append(p.out.Propose, p.next.encode())
	p.next, p.proposed = entry{}, p.proposed+1
}
