package wallet

import (
	"testing"

	"kestrel.example/kestrel/api/walletapi"
)

func TestAnAmountOfNullDoesNotRefundAWholeSale(t *testing.T) {
	for text, sound := range map[string]bool{`{"amount": null}`: false, `{"keyMade": null, "key": "null"}`: true, `{"amount": 5, "key": null}`: true} {
		if err := strictJSON("json").Unmarshal([]byte(text), new(walletapi.RefundRequest)); (err == nil) != sound {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
