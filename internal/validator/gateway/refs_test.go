//go:build long || tooling

package gateway

import (
	"maps"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

func TestAStreamsRefsAreNumberedAndAnsweredLikeItsPayments(t *testing.T) {
	r := newRig(t).at(release.Guards)
	known := r.payment()
	r.streamAll([][]byte{known.Encode()})
	stream := r.provider().SubmitStream(t.Context())
	stream.Send(&api.SubmitStreamRequest{Refs: api.AppendRef(api.AppendRef(nil, r.payment().Ref()), known.Ref())})
	stream.Send(&api.SubmitStreamRequest{Payments: [][]byte{forged(r.payment())}})
	stream.CloseRequest()
	got := map[uint64]api.Reason{}
	for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
		for i, number := range response.Numbers {
			got[number] = response.Reasons[i]
		}
	}
	if want := map[uint64]api.Reason{0: api.Reason_REASON_UNDECIDED, 1: api.Reason_REASON_SETTLED, 2: api.Reason_REASON_BAD_SIGNATURE}; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestRefsAreOfferedOnlyOnceEveryCoordinatorCanHoldThem(t *testing.T) {
	for level, want := range map[release.Level]bool{release.Stamps: false, release.Guards: true} {
		stream := newRig(t).at(level).provider().SubmitStream(t.Context())
		stream.Send(nil)
		if got := must(stream.Receive()).TakesRefs; got != want {
			t.Errorf("at level %d it says %v", level, got)
		}
	}
}

func TestRefsThatCannotBeReadEndTheStream(t *testing.T) {
	r := newRig(t).at(release.Guards)
	ref := api.AppendRef(nil, r.payment().Ref())
	for name, message := range map[string]*api.SubmitStreamRequest{
		"cut short":        {Refs: ref[1:]},
		"no expiry":        {Refs: api.AppendRef(nil, money.Ref{})},
		"beside a payment": {Refs: ref, Payments: [][]byte{r.payment().Encode()}},
	} {
		stream := r.provider().SubmitStream(t.Context())
		err := stream.Send(message)
		for stream.CloseRequest(); err == nil; {
			_, err = stream.Receive()
		}
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s: %v", name, err)
		}
	}
}
