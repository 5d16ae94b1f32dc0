package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A stolen replica could hide money by giving an audit a false supply. So the leader puts the auditor's question in the log, and
// every replica answers it for itself. The question's place there shows each replica that it has applied every Admit of the cut.

// A loggedQuestion is an auditor's question about the supply.
type loggedQuestion struct {
	from protocol.Node
	protocol.SupplyAsk
	last protocol.BatchID // the newest batch before it; not logged
}

func (q *loggedQuestion) code(c *wire.Codec) {
	q.from.Code(c)
	wire.Numbers(c, &q.Number, &q.Nonce)
}

// logQuestion puts a question in the next entry.
func (a *auditing) logQuestion(from protocol.Node, m *protocol.SupplyAsk) {
	next := &a.proposer.next
	if a.topology.Level >= release.Stamps && !slices.ContainsFunc(next.questions, func(q loggedQuestion) bool { return q.from == from && q.Number == m.Number }) && len(next.questions) < maxAuditRequests {
		next.questions = append(next.questions, loggedQuestion{from: from, SupplyAsk: *m})
	}
}

// answerOwnSupply takes the questions of an entry that has been applied, and answers those whose mints and redeems are decided.
func (c *Coordinator) answerOwnSupply(e *entry) {
	for _, q := range e.questions {
		if n := len(c.ledger.batches); n > 0 {
			q.last = c.ledger.batches[n-1].batch
		}
		c.questions = append(c.questions[len(c.questions)/maxAuditRequests:], q)
	}
	c.questions = slices.DeleteFunc(c.questions, func(q loggedQuestion) bool {
		if c.ledger.issuingUpTo(q.last) {
			return false
		}
		if total, known := c.ledger.supply.cut(q.Number); known && c.topology.Has(q.from) && q.from.Role == protocol.Validator {
			total.Homes = c.ledger.homes.Groups()
			c.out.PostLocal(q.from, &protocol.OwnSupply{Supply: *total, Nonce: q.Nonce})
		}
		return true
	})
}
