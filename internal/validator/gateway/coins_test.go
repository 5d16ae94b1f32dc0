package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
)

// Were a missing index taken for 0, a caller that forgets it would be told of another coin than its own.
func TestAQuestionThatLacksItsIndexIsNotAnsweredAbsent(t *testing.T) {
	r := newRig(t)
	for _, fields := range []string{``, `, "keyVersion": 0`, `, "keyVersion": 0, "index": null`} {
		question := fmt.Sprintf(`{"coins": [{"payment": "%s", "owner": "%s", "value": "5"%s}]}`, r.payment().ID(), payer.Owner(), fields)
		response := must(r.as(protocol.Provider).Post(r.url+apiconnect.ProviderServiceCoinsProcedure, "application/json", strings.NewReader(question)))
		if answer := wholeAnswer(response); !strings.Contains(answer, `"index" is missing`) {
			t.Errorf("the answer is %s", answer)
		}
	}
}

func TestOnlyTheGoClientMayLeaveOutACoinsZeroes(t *testing.T) {
	r := newRig(t)
	p := r.payment()
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	caller := r.as(protocol.Provider)
	caller.Transport.(*http.Transport).DisableCompression = true
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	for name, options := range map[string][]connect.ClientOption{
		"the Go client": {plain}, "generated code": nil, "gRPC": {plain, connect.WithGRPC()}, "JSON": {plain, connect.WithProtoJSON()},
	} {
		for _, forget := range []func(*api.Coin){nil, func(c *api.Coin) { c.Index = nil }, func(c *api.Coin) { c.KeyVersion = nil }} {
			coin, refused := api.NewCoin(p.Coin(p.ID(), 0)), forget != nil && name != "the Go client"
			if forget != nil {
				forget(coin)
			}
			response, err := apiconnect.NewProviderServiceClient(caller, r.url, options...).Coins(t.Context(), connect.NewRequest(&api.CoinsRequest{Coins: []*api.Coin{coin}}))
			if refused && connect.CodeOf(err) != connect.CodeInvalidArgument || !refused && (err != nil || response.Msg.States[0] != api.CoinState_COIN_STATE_UNSPENT) {
				t.Errorf("%s asks about %v, and gets %v, %v", name, coin, response, err)
			}
		}
	}
}
