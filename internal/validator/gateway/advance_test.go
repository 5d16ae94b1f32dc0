package gateway

import (
	"crypto/ed25519"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
)

func TestOnlyASignedAdvanceReachesItsShard(t *testing.T) {
	r := newRig(t)
	service := apiconnect.NewProviderServiceClient(r.as(protocol.Provider), r.url)
	signed := turn.Advance{To: turn.Turn{Epoch: 1}}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if response, err := service.Advance(t.Context(), connect.NewRequest(&api.AdvanceRequest{Advance: signed.Encode()})); err != nil || response.Msg.Verdict != api.TurnVerdict_TURN_VERDICT_WON {
		t.Errorf("a sound one gives %v, %v", response, err)
	}
	signed.To.Epoch++
	for _, raw := range [][]byte{signed.Encode(), signed.Encode()[1:], nil} {
		if _, err := service.Advance(t.Context(), connect.NewRequest(&api.AdvanceRequest{Advance: raw})); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("a bad one of %d bytes gives %v", len(raw), err)
		}
	}
}
