//go:build findings

package client_test

import (
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
)

func TestARestartedClientDoesNotActOnALedgerThatLacksItsConfirmation(t *testing.T) {
	withForgetters(t, 5, func(t *testing.T, _ *client.Client, config client.Config, say func(api.Reason)) {
		say(api.Reason_REASON_EXPIRED)
		restarted, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer restarted.Close()
		wantOfEveryCall(t, restarted, client.ErrLedgerWentBack)
	})
}
