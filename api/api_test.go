package api_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

func TestEveryBrokenRuleHasItsOwnReason(t *testing.T) {
	for rule := money.Malformed; rule <= money.UnknownKeyVersion; rule++ {
		reason, want := api.InvalidReason(rule), "REASON_"+strings.ToUpper(strings.ReplaceAll(rule.String(), " ", "_"))
		if reason.String() != want || reason.Answer() != api.Answer_ANSWER_INVALID {
			t.Errorf("%q is published as %v, %v", rule, reason.Answer(), reason)
		}
	}
}

// A field that was cut to fit would make the question one about another coin.
func FuzzCoin(f *testing.F) {
	good := api.NewCoin(money.Coin{Payment: money.ID{1}, Index: 2, Output: money.Output{Owner: money.PublicKey{3}.Owner(), Value: 4}})
	f.Add(good.Payment, good.GetIndex(), good.GetKeyVersion(), good.Owner, good.Value)
	f.Add(good.Payment, uint32(1<<16), good.GetKeyVersion(), good.Owner, good.Value)
	f.Add(good.Payment, good.GetIndex(), uint32(1<<8), good.Owner, good.Value)
	f.Add(good.Payment, good.GetIndex(), good.GetKeyVersion(), good.Owner, uint64(money.MaxValue+1))
	f.Add(good.Payment[2:], good.GetIndex(), good.GetKeyVersion(), good.Owner, good.Value)
	f.Fuzz(func(t *testing.T, payment string, index, keyVersion uint32, owner string, value uint64) {
		message := &api.Coin{Payment: payment, Index: &index, KeyVersion: &keyVersion, Owner: owner, Value: value}
		coin, err := message.Parse()
		message.Payment = strings.ToLower(payment)
		if err == nil && (!proto.Equal(api.NewCoin(coin), message) || coin.Value > money.MaxValue) {
			t.Fatalf("%v is read as %+v", message, coin)
		}
	})
}

func FuzzRef(f *testing.F) {
	f.Add(`{"expiry": 1800000000, "digest": "` + money.Digest{1}.String() + `"}`)
	f.Add(`{"expiry": "-1", "digest": "` + money.Digest{1}.String() + `"}`)
	f.Add(`{"digest": "01"}`)
	f.Fuzz(func(t *testing.T, text string) {
		message := new(api.Ref)
		if protojson.Unmarshal([]byte(text), message) != nil {
			return
		}
		ref, err := message.Parse()
		if err == nil && (ref.Expiry < 0 || ref.Expiry != message.Expiry || !strings.EqualFold(ref.Digest.String(), message.Digest)) {
			t.Fatalf("%s is read as %+v", text, ref)
		}
	})
}
