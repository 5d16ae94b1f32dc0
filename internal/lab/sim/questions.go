package sim

import (
	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// questions is one batch of a call that asks about payments which went to another site. It implements [intake.Request].
type questions struct {
	call  *submitCall
	first uint64 // the number of its first item
	refs  []money.Ref
}

// ItemBytes implements [intake.Request].
func (*questions) ItemBytes(int) int { return 0 }

// Refuse implements [intake.Request].
func (q *questions) Refuse(i int, reason api.Reason) { q.answer(i, reason) }

func (q *questions) answer(i int, reason api.Reason) {
	q.call.outbox.Put(q.first+uint64(i), reason)
	q.call.flush()
}

func (c *submitCall) readQuestions(batch *api.SubmitStreamRequest) {
	refs, err := api.ParseRefs(batch.Refs)
	if err != nil {
		panic(err)
	}
	queue, now, q := c.gateway.queue, c.gateway.cluster.wall(), &questions{c, c.received, refs}
	c.received += uint64(len(refs))
	c.outbox.NoteReceived(c.received, false)
	queue.Admit(c.flow.Questions, q, len(refs), now)
	queue.ChargeTraffic(c.account, intake.MessagePrice(len(refs))+float64(sizeOf(batch))*intake.BytePrice, now)
}

// ask hands a job's questions to the dispatcher. They need no verifying.
func (g *gateway) ask(j *intake.Job, q *questions) {
	genesis, refs := g.cluster.genesis, make([]protocol.Ref, 0, j.To-j.From)
	for _, ref := range q.refs[j.From:j.To] {
		refs = append(refs, genesis.hasher.Ref(ref.ID(genesis.network), ref.Expiry))
	}
	g.queue.Await(j, len(refs))
	g.host.Do(func() {
		g.dispatcher.Await(refs, func(i int, a protocol.Answer) {
			g.queue.Await(j, -1)
			q.answer(j.From+i, intake.Reasons[a])
		})
	})
}
