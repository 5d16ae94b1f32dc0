package restore_test

import (
	"crypto/rand"
	"testing"

	"kestrel.example/kestrel/money"
)

func TestAConfirmedClaimIsNotLostForWantOfItsCoinKey(t *testing.T) {
	s := newStory(t).audit()
	stale, latest := s.Keys, must(s.Keys.Add(rand.Reader))
	s.Keys = latest
	coin := s.coinAt(0)
	output := money.Output{KeyVersion: 1, Owner: coin.Owner, Value: coin.Value}
	late := s.sign(money.Payment{Kind: money.Transfer, Inputs: []money.Coin{coin}, Outputs: []money.Output{output}}, 1, holder).unanswered()

	s.Keys = stale
	s.restore() // anybody can send a version that does not exist
	late.claimed()
	if _, err := s.work(); money.ReasonOf(err) != money.UnknownKeyVersion {
		t.Errorf("with the stale keys: %v", err)
	}
	s.Keys = latest
	s.restore().wantStanding(late)
}
