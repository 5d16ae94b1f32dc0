package wallet

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"kestrel.example/kestrel/api/walletapi"
)

func TestAnAmountOfNullDoesNotRefundAWholeSale(t *testing.T) {
	for text, sound := range map[string]bool{`{"amount": null}`: false, `{"keyMade": null, "key": "null"}`: true, `{"amount": 5, "key": null}`: true} {
		if err := strictJSON("json").Unmarshal([]byte(text), new(walletapi.RefundRequest)); (err == nil) != sound {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestNullMakesNoChoiceForTheCaller(t *testing.T) {
	for field, request := range map[string]proto.Message{
		"dryRun": new(walletapi.PayListRequest), "dry_run": new(walletapi.PayListRequest), "giveUp": new(walletapi.PayListRequest),
		"deviceKey": new(walletapi.AddOwnersRequest), "exact": new(walletapi.AddOwnersRequest),
		"forSeconds": new(walletapi.ReserveRequest), "neededForSeconds": new(walletapi.TakeTokenRequest),
		"captured": new(walletapi.ReclaimRequest), "validSeconds": new(walletapi.PrepareOrderRequest),
	} {
		if err := strictJSON("json").Unmarshal([]byte(`{"`+field+`": null}`), request); err == nil || !strings.Contains(err.Error(), "is null") {
			t.Errorf("%s gives %v", field, err)
		}
	}
}

func TestTheNullsThatSoundProgramsWriteAreTaken(t *testing.T) {
	texts := map[proto.Message]string{
		new(walletapi.FeedRequest): `{"cursor": null, "limit": null}`,
		new(walletapi.PayRequest):  `{"request": "uri", "to": null, "amount": null, "reference": null}`,
	}
	calls := walletapi.File_kestrel_wallet_v1_wallet_proto.Services().Get(0).Methods()
	for i := range calls.Len() {
		request := dynamicpb.NewMessage(calls.Get(i).Input())
		texts[request] = protojson.MarshalOptions{EmitUnpopulated: true}.Format(request)
	}
	for request, text := range texts {
		if err := strictJSON("json").Unmarshal([]byte(text), request); err != nil {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
