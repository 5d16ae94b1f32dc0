package client

import (
	"testing"

	"kestrel.example/kestrel/api"
)

func TestAnOrdersTimeTakesTheWordOfTwoSites(t *testing.T) {
	for want, words := range map[int64][]*api.Attestation{
		0: {{Site: 0, SettledAt: 5}, {Site: 0, SettledAt: 5}, {Site: 1}, {Site: 2}, nil},
		7: {{Site: 0, SettledAt: 5}, {Site: 1}, {Site: 2, SettledAt: 7}, {Site: 3, SettledAt: 7}},
	} {
		if got := settledAt(words); got != want {
			t.Errorf("the time is %d, want %d", got, want)
		}
	}
}
