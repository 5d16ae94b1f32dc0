package money_test

import (
	"encoding/json"
	"testing"

	"kestrel.example/kestrel/money"
)

func TestOnlyAmountsThatJavaScriptWouldRoundAreStrings(t *testing.T) {
	got, err := json.Marshal([]money.JSONAmount{money.JSONAmountOf(0), money.JSONAmountOf(1 << 53), money.JSONAmountOf(1<<53 + 1), "36893488147419103232"})
	if want := `[0,9007199254740992,"9007199254740993","36893488147419103232"]`; err != nil || string(got) != want {
		t.Errorf("got %s, %v, want %s", got, err, want)
	}
}
