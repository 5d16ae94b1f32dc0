//go:build long || tooling

package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

func TestTrapC9AKeyVersionThatAValidatorLacksIsNeverCalledInvalid(t *testing.T) {
	r := newRig(t)
	p := r.payment()
	p.Outputs[0].KeyVersion, p.Signatures = 1, nil
	p.Sign(payer)
	const want = api.Reason_REASON_KEY_VERSION_NOT_IN_USE
	got := must(submit(t.Context(), r.provider(), p.Encode()))
	if streamed := r.streamAll([][]byte{p.Encode()}); got.Reason != want || streamed[0] != want || got.Answer != api.Answer_ANSWER_TRY_AGAIN {
		t.Errorf("got %v and %v", got, streamed)
	}
	r.changeMap(func(m *clustermap.Map) error { m.Topology.CoinKeys = protocol.CoinKeys{"the others'"}; return nil })
	if _, err := submit(t.Context(), r.provider(), p.Encode()); connect.CodeOf(err) != connect.CodeUnavailable || r.core.count() != 0 {
		t.Errorf("once the others use it: %v", err)
	}
}

func TestAValidatorThatLacksTheNewKeyDoesNotAdviseTheOldOne(t *testing.T) {
	r := newRig(t)
	r.changeMap(func(m *clustermap.Map) error { m.Topology.CoinKeys = protocol.CoinKeys{"the others'"}; return nil })
	if info := must(r.provider().Info(t.Context(), connect.NewRequest(new(api.InfoRequest)))).Msg; info.KeyVersion != 1 {
		t.Errorf("new coins are to take version %d", info.KeyVersion)
	}
}
