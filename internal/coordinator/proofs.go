package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/money"
)

// Every replica attests the payments that its own state has as confirmed. It stores nothing, and needs
// no witness, since a proof takes two sites' signatures. Reading and signing run beside the loop.

// maxProofAsks bounds the requests in one queue, to about a third of a second of signing. Further ones get no answer.
const maxProofAsks = 256

// A proofQueue is worked off by one job at a time. Volumes have their own, since their archive may hang.
type proofQueue struct {
	waiting []proofAsk
	working bool
}

type proofAsk struct {
	from      protocol.Node
	ids       []money.ID
	confirmed []func() bool // for each, on any goroutine
	reply     *protocol.Proofs
}

func (c *Coordinator) askProofs(from protocol.Node, m *protocol.ProofAsk) {
	q, ask := &c.proofs, proofAsk{from: from, reply: &protocol.Proofs{PollID: m.PollID, Restores: uint32(len(c.topology.Restores))}}
	for _, asked := range m.Refs {
		id := asked.ID(c.Issuer.Network)
		ref := protocol.Ref{Tag: c.Issuer.Tag(id), Tail: c.Issuer.Tail(id), Expiry: asked.Expiry}
		ask.reply.SettledAt = append(ask.reply.SettledAt, c.ledger.orderTimes.of(ref))
		if ask.ids, ask.confirmed = append(ask.ids, id), append(ask.confirmed, c.ledger.findConfirmed(ref)); c.ledger.outcomes.InVolume(ref) {
			q = &c.volumeProofs
		}
	}
	// No validator may have more waiting than is left free.
	others := slices.DeleteFunc(slices.Clone(q.waiting), func(a proofAsk) bool { return a.from == from })
	if len(q.waiting)-len(others) < maxProofAsks-len(q.waiting) && c.Sign != nil {
		q.waiting = append(q.waiting, ask)
		c.startSigning(q)
	}
}

// findConfirmed takes a file that cannot be read for "no". The replica's own checks find the damage.
func (l *ledger) findConfirmed(ref protocol.Ref) func() bool {
	answer, where := l.stored(ref)
	if where != outcome.OnDisk {
		return func() bool { return answer == protocol.Confirmed }
	}
	read := l.outcomes.Read(ref)
	return func() bool {
		sealed, _, err := read()
		return err == nil && sealed == protocol.Confirmed
	}
}

func (c *Coordinator) startSigning(q *proofQueue) {
	if q.working || len(q.waiting) == 0 {
		return
	}
	asks, network, sign := q.waiting, c.Issuer.Network, c.Sign
	*q = proofQueue{working: true}
	c.out.Work = append(c.out.Work, statemachine.Work{
		Run: func() {
			for _, ask := range asks {
				ask.reply.Signatures = make([]money.P256Signature, len(ask.ids))
				for i, id := range ask.ids {
					if ask.confirmed[i]() {
						ask.reply.Signatures[i], _ = sign(money.Statement(network, ask.reply.Restores, id))
					}
				}
			}
		},
		Done: func() {
			for _, ask := range asks {
				c.out.PostLocal(ask.from, ask.reply)
			}
			q.working = false
			c.startSigning(q)
		},
	})
}
