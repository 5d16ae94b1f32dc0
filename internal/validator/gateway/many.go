package gateway

import (
	"context"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// SubmitMany implements [apiconnect.ProviderServiceHandler].
func (s providerService) SubmitMany(ctx context.Context, r *connect.Request[api.SubmitManyRequest]) (*connect.Response[api.SubmitManyResponse], error) {
	payments := r.Msg.Payments
	refs, err := parseAll(r.Msg.Refs, (*api.Ref).Parse)
	if err != nil {
		return nil, err
	} else if (len(payments) == 0) == (len(refs) == 0) {
		return nil, refusal(connect.CodeInvalidArgument, `the request must have either "payments" or "refs"`)
	}
	answers := newAnswers[api.Reason](len(payments) + len(refs))
	var asked request = &streamedQuestions{refs, guard.Items(refs), answers.put}
	if len(payments) > 0 {
		asked = s.newSubmission(callOf(ctx).account, payments, r.Msg.AgeMs, answers.put).hinted(r.Msg.Hints)
	}
	reasons, err := await(ctx, s.Gateway, asked, answers)
	if err != nil {
		return nil, err
	}
	response := &api.SubmitManyResponse{Outcomes: make([]*api.Outcome, len(reasons))}
	for i, reason := range reasons {
		response.Outcomes[i] = &api.Outcome{Answer: reason.Answer(), Reason: reason}
	}
	return connect.NewResponse(response), nil
}
