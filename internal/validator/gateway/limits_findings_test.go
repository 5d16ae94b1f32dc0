//go:build findings

package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// Bug 1013. To a validator it is many rich customers.
func TestARichCustomerWithManyKeysCannotStopASmallerPayroll(t *testing.T) {
	r := newRig(t)
	r.limit(0, 5000)
	r.splitWhileLet(money.GenerateKey)
	r.expect("a payroll", r.split(500, 200_000), api.Reason_REASON_SETTLED)
}

// Bug 1127. Each payment looks like a purchase with change and a fee.
func TestAProviderCannotFillTheShardsTwoCoinsAtATime(t *testing.T) {
	r := newRig(t)
	r.limit(0, 100)
	var purchases [][]byte
	for range 500 {
		purchases = append(purchases, r.split(1+freeCoins, 1).Encode())
	}
	if r.streamAll(purchases); r.core.count() == len(purchases) {
		t.Errorf("with a ration of 100 coins, it added %d", freeCoins*r.core.count())
	}
}

// Bug 1389. Each guess is the question that the coin's owner would ask.
func TestNobodyCanGuessTheValueOfAnothersCoin(t *testing.T) {
	r := newRig(t)
	p, guesses := r.payment(), new(api.CoinsRequest)
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	for value := range uint64(100) {
		guesses.Coins = append(guesses.Coins, api.NewCoin(money.Coin{Payment: p.ID(), Output: money.Output{Owner: payer.Owner(), Value: 1 + value}}))
	}
	for i, state := range must(r.provider().Coins(t.Context(), connect.NewRequest(guesses))).Msg.States {
		if state == api.CoinState_COIN_STATE_UNSPENT {
			t.Errorf("it is worth %d", 1+i)
		}
	}
}

// Bug 1382.
func TestNoNewCoinIsMadeUnderAReplacedCoinKeyInItsFirstHour(t *testing.T) {
	r := newRig(t)
	r.replaceCoinKey(oldKeyGrace / 2)
	r.expect("a new coin of version 0", r.paymentUnder(0), api.Reason_REASON_KEY_VERSION_NOT_IN_USE)
}
