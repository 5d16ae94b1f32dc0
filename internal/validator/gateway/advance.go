package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/validator/intake"
)

// firstTurnPrice is what an advance from the zero turn costs beyond a question, in payments, since a shard may keep its key for ever.
const firstTurnPrice = 8

func (s providerService) Advance(ctx context.Context, r *connect.Request[api.AdvanceRequest]) (*connect.Response[api.AdvanceResponse], error) {
	signed, err := turn.Decode(r.Msg.Advance)
	if err != nil {
		return nil, refusal(connect.CodeInvalidArgument, "%w", err)
	}
	if s.config.Cluster.Map().Topology.Level < release.Columns {
		return connect.NewResponse(&api.AdvanceResponse{Verdict: api.TurnVerdict(turn.NotInUse)}), nil
	}
	q := &advanceQuestion{signed: signed, answers: newAnswers[turn.Answer](1)}
	answers, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	} else if q.forged != nil {
		return nil, refusal(connect.CodeInvalidArgument, "%w", q.forged)
	}
	a := answers[0]
	response := &api.AdvanceResponse{Verdict: api.TurnVerdict(a.Verdict), Epoch: a.Epoch, Restore: a.Restore}
	if a.Verdict == turn.Lost {
		response.Revoked = a.Revoked[:]
	}
	return connect.NewResponse(response), nil
}

// An advanceQuestion has its signature checked only once its provider has been charged.
type advanceQuestion struct {
	signed  turn.Signed
	forged  error // set before the answer
	answers *answers[turn.Answer]
}

func (*advanceQuestion) ItemBytes(int) int            { return 0 }
func (q *advanceQuestion) Refuse(i int, _ api.Reason) { q.answers.put(i, turn.Answer{}) }

func (q *advanceQuestion) start(w *worker, j *intake.Job) {
	if q.forged = q.signed.Verify(); q.forged != nil {
		q.answers.put(0, turn.Answer{})
		return
	}
	if q.signed.From == (turn.Turn{}) && q.signed.To != q.signed.From {
		w.queue.ChargeExtra(j, firstTurnPrice, time.Now())
	}
	w.queue.Await(j, 1)
	w.config.Core.Advance(q.signed, func(a turn.Answer) {
		w.queue.Await(j, -1)
		q.answers.put(0, a)
	})
}
