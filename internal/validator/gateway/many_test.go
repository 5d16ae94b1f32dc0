package gateway

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
)

func TestOneCallSettlesManyPaymentsOrAsksAboutThem(t *testing.T) {
	r := newRig(t)
	client, first, unsent := apiconnect.NewProviderServiceClient(r.as(protocol.Provider), r.url, connect.WithProtoJSON()), r.payment(), r.payment()
	call := func(request *api.SubmitManyRequest) (reasons []api.Reason, code connect.Code) {
		response, err := client.SubmitMany(t.Context(), connect.NewRequest(request))
		if err != nil {
			return nil, connect.CodeOf(err)
		}
		for _, outcome := range response.Msg.Outcomes {
			if reasons = append(reasons, outcome.Reason); outcome.Answer != outcome.Reason.Answer() {
				t.Errorf("got %v", outcome)
			}
		}
		return reasons, 0
	}
	const settled = api.Reason_REASON_SETTLED
	payments, refs := [][]byte{forged(r.payment()), first.Encode(), {}, r.payment().Encode()}, []*api.Ref{api.NewRef(unsent.Ref()), api.NewRef(first.Ref())}
	if got, _ := call(&api.SubmitManyRequest{Payments: payments}); len(got) != 4 || got[0] != api.Reason_REASON_BAD_SIGNATURE || got[1] != settled || got[2].Answer() != api.Answer_ANSWER_INVALID || got[3] != settled {
		t.Errorf("the payments get %v", got)
	}
	if got, _ := call(&api.SubmitManyRequest{Refs: refs}); !slices.Equal(got, []api.Reason{api.Reason_REASON_UNDECIDED, settled}) {
		t.Errorf("the refs get %v", got)
	}
	for name, request := range map[string]*api.SubmitManyRequest{
		"nothing": {}, "both": {Payments: payments, Refs: refs}, "a ref with no expiry": {Refs: []*api.Ref{{}}},
		"too many": {Payments: slices.Repeat([][]byte{{1}}, api.MaxRequestItems+1)},
	} {
		if _, code := call(request); code != connect.CodeInvalidArgument {
			t.Errorf("%s gets %v", name, code)
		}
	}
}

func TestRefusalsBeyondTheirPaceHoldTheirConnectionsUp(t *testing.T) {
	var p refusalPace
	perSecond, now, refused := refusalsPerCore*intake.Cores, time.Now(), 0
	for began := now; now.Sub(began) < 10*time.Second; refused++ { // one connection, whose calls are all refused
		if until, waits := p.next(now); waits && refused < perSecond-1 {
			t.Fatalf("refusal %d of a burst waits", refused)
		} else if waits {
			now = until
		} else if refused > 20*perSecond {
			break
		}
	}
	if refused < 10*perSecond || refused > 12*perSecond {
		t.Errorf("%d calls are refused in ten seconds", refused)
	}
}
