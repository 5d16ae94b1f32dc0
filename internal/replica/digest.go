package replica

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// checkInterval is the time between checks, while there are new entries.
	checkInterval = time.Second
	// keptChecks is how many checks behind us a peer may be and still be compared.
	keptChecks = 8
)

// A check is a machine's digest at one index.
type check struct{ index, digest uint64 }

type checks struct {
	kept []check
	due  bool // the machine has changed since the last
}

func (c *checks) latest() check {
	if len(c.kept) == 0 {
		return check{}
	}
	return c.kept[len(c.kept)-1]
}

func (r *Replica) tendChecks(o *office, now time.Duration) {
	if r.checks.due && now >= o.checkAt {
		o.checkAt = now + checkInterval
		r.propose(entryCheck, nil)
	}
}

func (r *Replica) applyCheck() {
	c := &r.checks
	c.kept, c.due = append(c.kept[max(len(c.kept)-keptChecks+1, 0):], check{r.applied.Index, r.machine.Digest()}), false
}

// compareCheck raises the alarm at any mismatch. Who is wrong is known only when a
// majority agrees, and then that replica starts over.
func (r *Replica) compareCheck(p *peer) {
	i := slices.IndexFunc(r.checks.kept, func(own check) bool { return own.index == p.check.index })
	if i < 0 {
		return
	}
	own, known := r.checks.kept[i], p.differs
	if p.differs = own != p.check; !p.differs {
		return
	}
	r.diverged = true
	if !known {
		r.cfg.Log.Error("replicas differ after the same entries: suspect this machine's memory or the peer's, or a bug",
			"peer", p.site.String(), "index", own.index, "ours", own.digest, "theirs", p.check.digest)
	}
	if r.count(func(q *peer) bool { return q.check == p.check }) >= protocol.Majority {
		r.rebuild("its state differs from a majority's")
	}
}
